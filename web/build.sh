#!/bin/sh
# Rebuilds dist/. The output depends only on the sources and the Go version.
set -eu
cd "$(dirname "$0")"

npx tsc
install -m 644 "$(go env GOROOT)/lib/wasm/wasm_exec.js" dist/
GOOS=js GOARCH=wasm go build -trimpath -buildvcs=false -ldflags='-s -w' -o dist/nalora.wasm ./wasm
# Servers send a file named *.gz with Content-Encoding, which would decompress it before the loader does.
gzip -9 --no-name --force --suffix .gzip dist/nalora.wasm
chmod 644 dist/nalora.wasm.gzip
