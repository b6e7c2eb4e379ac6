version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: .
    opt: module=github.com/nalora/nalora/api
  - local: [go, run, connectrpc.com/connect/cmd/protoc-gen-connect-go]
    out: .
    opt: [module=github.com/nalora/nalora/api, package_suffix, simple]
  - local: [go, run, github.com/aperturerobotics/protobuf-go-lite/cmd/protoc-gen-go-lite]
    out: js
    opt: [module=github.com/nalora/nalora/api, features=marshal+unmarshal+size, discard_unknown=true]
