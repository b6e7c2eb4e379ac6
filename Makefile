# Tools run at pinned versions and are cached by Go. Override a variable to use an installed copy.
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF ?= go run github.com/bufbuild/buf/cmd/buf@v1.75.0

BASE ?= origin/main
FUZZ_TIME ?= 10s
PROMISE_SEED ?= 1
RELEASE_PLATFORMS ?= $(shell go env GOOS)/$(shell go env GOARCH)

WITH_TOOLS = PATH="$(CURDIR)/.tools/bin:$$PATH"

.PHONY: build docs web web-bank-files node tools check test test-sweeps test-model test-external known-issues race \
	race-build race-core race-packages race-networks mutations client-mutations fuzz lint format cross-compile release \
	check-generated check-install check-upgrade check-rolling-upgrade check-promises clean

build:
	go build -o bin/ ./cmd/...

# Needs only Go. `make lint` runs go vet. The gateway's tests fill disk budgets within a minute, and the scenarios of nalora-bench check
# the 3 s bound. So each runs alone after the other packages, whose linkers and tests saturate the cores and the disk.
test:
	go test -short -vet=off -timeout 30m $$(go list ./... | grep -v -e '/internal/gateway$$' -e '/cmd/nalora-bench$$')
	go test -short -vet=off -timeout 30m ./internal/gateway
	go test -short -vet=off -timeout 30m ./cmd/nalora-bench

# Checks the packages that differ from BASE, and those that import them.
check:
	GOLANGCI_LINT='$(GOLANGCI_LINT)' scripts/check-change $(BASE)

# The simulator's tests, with the long sweeps that -short leaves out.
test-sweeps:
	go test -timeout 30m ./internal/verification/simulation
	go test -timeout 30m -tags version6 -run '^TestUpgrade' ./internal/core/ledger ./internal/verification/simulation

# The recovery model's exhaustive searches.
test-model:
	go test -timeout 30m -run NoReachableState ./internal/core/consensus/recoverymodel -states 22000000

# The tests that run a browser, Node.js or another program have the build tag `external`, and names that begin with TestExternal.
test-external: web/node_modules web-bank-files
	scripts/fetch-tools chromium curl promtool ssh-add ssh-agent ssh-keygen weed
	$(WITH_TOOLS) promtool check config deploy/prometheus/prometheus.yml
	$(WITH_TOOLS) promtool test rules deploy/prometheus/alerts_test.yml
	$(WITH_TOOLS) go test -timeout 30m -tags external -run '^TestExternal' ./...
	go -C benchmarks/cometbft test ./...

# The expected failures of docs/known-issues.md. Their outcomes are printed, and do not fail the target.
known-issues: web/node_modules
	scripts/fetch-tools chromium
	$(WITH_TOOLS) scripts/run-known-issues

# Every program that a target needs, so that targets can then run concurrently.
tools: web/node_modules
	go mod download
	scripts/fetch-tools chromium curl promtool python3-cryptography ssh-add ssh-agent ssh-keygen weed xz

node:
	@scripts/fetch-tools node

web/node_modules: web/package-lock.json | node
	cd web && $(WITH_TOOLS) npm ci --no-audit --no-fund

# Rebuilds the committed WASM light client and wallet page, which the binaries embed.
web: web/node_modules
	scripts/fetch-tools xz
	cd web && $(WITH_TOOLS) npm run build

# Builds the npm package's second entry point, which is not committed.
web-bank-files: web/node_modules
	scripts/fetch-tools xz
	cd web && $(WITH_TOOLS) npm run build-bank-files

# The tests that run networks in real time have timeouts, which `make test` enforces. Instrumented nodes take four times the CPU time,
# so here only a race, a panic or a hang fails those tests. The simulator runs each network in one goroutine, and is left out.
REAL_TIME_PACKAGES = cmd/nalora-bench internal/cli internal/gateway
RACE_PACKAGES = $$(go list ./... | grep -v -e /internal/core/ -e '/simulation$$' $(REAL_TIME_PACKAGES:%=-e '/%$$'))
race: race-core race-packages race-networks

race-core:
	scripts/check-races --separate $$(find ./internal/core -name '*_test.go' | xargs dirname | sort -u)

race-packages:
	scripts/check-races $(RACE_PACKAGES)

race-networks:
	scripts/check-races --networks $(REAL_TIME_PACKAGES:%=./%)

# Fills the build cache for race-packages and race-networks.
race-build:
	go test -race -vet=off -run '^$$' -exec true $(RACE_PACKAGES) $(REAL_TIME_PACKAGES:%=./%) >/dev/null

# Builds the simulator with each seeded bug, and expects it to fail.
MUTATION_TEST = go test -count=1 -timeout 0 -v -parallel 5 ./internal/verification/simulation -mutation-seeds 20000
mutations:
	$(MUTATION_TEST) -run '^Test(Scenario|Upgrade)?MutationsAreCaught$$'

# The same for the proxies' fault test, which runs in real time.
client-mutations:
	$(MUTATION_TEST) -run '^TestClientMutationsAreCaught$$'

# Runs each fuzz target for FUZZ_TIME. `make test` runs only their seed inputs.
fuzz:
	@set -e; for package in $$(go list ./...); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			go test -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZ_TIME) $$package; \
		done; \
	done

lint: web/node_modules
	go vet -tags external ./...
	go vet -tags version6 ./protocol ./internal/core/... ./internal/verification/simulation
	GOOS=js GOARCH=wasm go vet ./web/wasm
	go vet -tags nobankfiles ./mobile
	$(GOLANGCI_LINT) run
	cd benchmarks/cometbft && go vet ./... && $(GOLANGCI_LINT) run
	cd api && $(BUF) lint
	cd web && $(WITH_TOOLS) npm run check && $(WITH_TOOLS) npx tsc -p ../internal/gateway/page

# Regenerates the command reference from the help texts.
docs:
	go test ./internal/cli -run TestReferenceMatchesCommands -update-reference

format:
	$(GOLANGCI_LINT) fmt

# The public packages must build for phones and browsers without cgo, and the nalora command for every desktop system.
cross-compile:
	@set -e; for platform in android/arm64 ios/arm64 linux/arm js/wasm; do \
		echo "cross-compile $$platform"; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./protocol ./lightclient ./client ./bankfile ./mobile; \
	done; for platform in windows/amd64 darwin/arm64; do \
		echo "cross-compile $$platform"; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./client ./examples/... ./cmd/nalora; \
	done

release:
	scripts/build-release $(RELEASE_PLATFORMS)

# Fails if the committed wallet, proxy client or protobuf code differs from what its sources generate.
check-generated: web
	api/generate.sh
	go generate ./internal/testnet/proxyclient
	git diff --exit-code --stat -- api web/dist internal/testnet/proxyclient
	test -z "$$(git ls-files --others --exclude-standard -- api web/dist)"

check-install:
	scripts/check-install

check-upgrade:
	scripts/check-upgrade

check-rolling-upgrade:
	scripts/check-rolling-upgrade

# Two short passes of the independent checker, which a missed deadline does not fail, and then the checker's own test.
check-promises: build
	scripts/fetch-tools python3-cryptography
	go build -o bin/ ./scripts/promise-check/sdkdriver
	$(WITH_TOOLS) python3-cryptography -B scripts/promise-check/check_promises.py bin --safety-only --seed $(PROMISE_SEED) \
		--only 'process_and_file_faults@*' --duration 30 --epoch-duration 6 --load 0.05 --sdk-driver bin/sdkdriver --sdk-load 0.2
	go build -tags version6 -o bin/nalora-version6 ./cmd/nalora
	$(WITH_TOOLS) python3-cryptography -B scripts/promise-check/check_promises.py bin --safety-only --seed $(PROMISE_SEED) \
		--only kill_leader@0 pause_shard@1 kill_shard@2 --duration 10 --epoch-duration 3 --load 0.01 --sdk-driver bin/sdkdriver \
		--sdk-load 0.15 --tls --upgrade-program bin/nalora-version6
	$(WITH_TOOLS) python3-cryptography -B scripts/promise-check/doctor_record.py

clean:
	rm -rf bin dist .tools
