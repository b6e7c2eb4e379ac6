# Tools run at pinned versions and are cached by Go. Override a variable to use an installed copy.
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF ?= go run github.com/bufbuild/buf/cmd/buf@v1.75.0

FUZZ_TIME ?= 10s

.PHONY: build test race mutations lint format fuzz cross-compile clean

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

race:
	go test -race ./...

# Builds the simulator with each seeded protocol bug, and expects it to fail.
mutations:
	go test -count=1 -timeout 0 -v -run TestMutationsAreCaught ./internal/simulation -mutation-seeds 20000

lint:
	go vet ./...
	$(GOLANGCI_LINT) run

format:
	$(GOLANGCI_LINT) fmt

# Runs each fuzz target for FUZZ_TIME. `make test` runs only their seed inputs.
fuzz:
	@set -e; for package in $$(go list ./...); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			go test -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZ_TIME) $$package; \
		done; \
	done

# The public packages must build for phones and browsers without cgo.
cross-compile:
	@set -e; for platform in android/arm64 ios/arm64 js/wasm; do \
		echo "cross-compile $$platform"; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./protocol/... ./lightclient/... ./client/...; \
	done

clean:
	rm -rf bin dist
