#!/bin/sh
# Generates the Go code of nalora/v1/gateway.proto: with the protobuf runtime and Connect, and for GOOS=js without either.
set -eu
cd "$(dirname "$0")"

${BUF:-go run github.com/bufbuild/buf/cmd/buf@v1.75.0} generate
for file in gateway.pb.go gateway.connect.go; do
	{ printf '//go:build !js\n\n'; cat "$file"; } >js/tagged
	mv js/tagged "$file"
done
sed 's/^package nalora_v1$/package api/' js/gateway.pb.go >gateway_js.pb.go
rm -r js
