# Tools run at pinned versions and are cached by Go. Override a variable to use an installed copy.
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF ?= go run github.com/bufbuild/buf/cmd/buf@v1.75.0

FUZZ_TIME ?= 10s
RELEASE_PLATFORMS ?= $(shell go env GOOS)/$(shell go env GOARCH)

.PHONY: build docs web test test-tools race mutations fuzz lint format cross-compile release check-install check-upgrade clean

build:
	go build -o bin/ ./cmd/...

test: test-tools web/node_modules
	PATH="$$PWD/bin:$$PATH"; promtool check config deploy/prometheus/prometheus.yml && promtool test rules deploy/prometheus/alerts_test.yml
	go test -timeout 30m ./...

test-tools:
	scripts/install-test-tools

web/node_modules: web/package-lock.json
	cd web && npm ci --no-audit --no-fund

# Rebuilds the committed WASM light client and wallet page, which the binaries embed.
web: web/node_modules
	cd web && npm run build

race: test-tools web/node_modules
	go test -race -timeout 60m ./...

# Builds the simulator or the proxies' fault test with each seeded bug, and expects it to fail.
mutations:
	go test -count=1 -timeout 0 -v -run MutationsAreCaught ./internal/simulation -mutation-seeds 20000

# Runs each fuzz target for FUZZ_TIME. `make test` runs only their seed inputs.
fuzz:
	@set -e; for package in $$(go list ./...); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			go test -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZ_TIME) $$package; \
		done; \
	done

lint: test-tools web/node_modules
	go vet ./...
	GOOS=js GOARCH=wasm go vet ./web/wasm
	$(GOLANGCI_LINT) run
	cd api && $(BUF) lint
	cd web && npm run check && npx tsc -p ../internal/gateway/page

# Regenerates the command reference from the help texts.
docs:
	go test ./internal/cli -run TestReferenceMatchesCommands -update-reference

format:
	$(GOLANGCI_LINT) fmt

# The public packages must build for phones and browsers without cgo, and the nalora command for every desktop system.
cross-compile:
	@set -e; for platform in android/arm64 ios/arm64 linux/arm js/wasm; do \
		echo "cross-compile $$platform"; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./protocol ./lightclient ./client; \
	done; for platform in windows/amd64 darwin/arm64; do \
		echo "cross-compile $$platform"; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./client ./examples/... ./cmd/nalora; \
	done

release:
	scripts/build-release $(RELEASE_PLATFORMS)

check-install:
	scripts/check-install

check-upgrade:
	scripts/check-upgrade

clean:
	rm -rf bin dist
