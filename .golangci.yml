version: "2"

run:
  build-tags: [external]
  allow-parallel-runners: true
  relative-path-mode: gomod

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/nalora/nalora]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - forbidigo
    - funlen
    - gocognit
    - gocritic
    - intrange
    - lll
    - misspell
    - nilnesserr
    - nolintlint
    - predeclared
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        protocol:
          files: ["${base-path}/protocol/**", "!**/simdgen/**", "!$test"]
          deny:
            - {pkg: github.com/nalora/nalora/internal, desc: imports point towards protocol}
            - {pkg: github.com/nalora/nalora/api, desc: imports point towards protocol}
            - {pkg: github.com/nalora/nalora/client, desc: imports point towards protocol}
            - {pkg: github.com/nalora/nalora/lightclient, desc: imports point towards protocol}
            - {pkg: net, desc: protocol performs no I/O}
            - {pkg: os, desc: protocol performs no I/O}
        clients:
          files: ["${base-path}/lightclient/**", "${base-path}/client/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/nalora/nalora/internal/storage/atomicfile
            - github.com/nalora/nalora/internal/config/configfile
            - github.com/nalora/nalora/internal/sdk/failover
            - github.com/nalora/nalora/internal/sdk/dispatch
            - github.com/nalora/nalora/internal/sdk/exchange
            - github.com/nalora/nalora/internal/sdk/fairqueue
            - github.com/nalora/nalora/internal/config/genesis
            - github.com/nalora/nalora/internal/sdk/jsbridge
            - github.com/nalora/nalora/internal/sdk/keyindex
            - github.com/nalora/nalora/internal/sdk/walletfile
          deny:
            - {pkg: github.com/nalora/nalora/internal, desc: client libraries do not depend on node code}
            - {pkg: github.com/cockroachdb/pebble, desc: client libraries do not depend on node code}
        deterministic:
          files:
            - "**/internal/core/**"
            - "!$test"
          deny:
            - {pkg: net, desc: use peer.Network}
            - {pkg: os, desc: use vfs.FS}
            - {pkg: crypto/rand, desc: use the configured *rand.Rand}
        product:
          files:
            - "**/*.go"
            - "!**/{cmd/nalora-bench,internal/verification}/**"
            - "!$test"
          deny:
            - {pkg: github.com/nalora/nalora/internal/verification, desc: only nalora-bench links the benchmark and the simulator}
        consensus:
          files: ["**/internal/core/consensus/**", "!$test"]
          deny:
            - {pkg: github.com/nalora/nalora/internal/core/ledger, desc: consensus knows nothing of accounts}
            - {pkg: github.com/nalora/nalora/internal/core/chain, desc: consensus knows nothing of accounts}
        storage:
          files: ["**/internal/storage/**", "**/internal/core/chain/*/*.go", "!**/chaintest/**", "!$test"]
          deny:
            - {pkg: github.com/nalora/nalora/internal/core/chain$, desc: chain imports its stores and not the reverse}
        ledger:
          files: ["**/internal/core/ledger/**", "!$test"]
          deny:
            - {pkg: github.com/nalora/nalora/internal/core/peer, desc: the ledger knows nothing of networks}
            - {pkg: github.com/nalora/nalora/internal/core/consensus, desc: the ledger knows nothing of networks}
        ledger-parts:
          files: ["**/*.go", "!**/internal/core/ledger/**"]
          deny:
            - {pkg: github.com/nalora/nalora/internal/core/ledger/accounts, desc: use package ledger}
            - {pkg: github.com/nalora/nalora/internal/core/ledger/execution, desc: use package ledger}
            - {pkg: github.com/nalora/nalora/internal/core/ledger/recentkeys, desc: use package ledger}
            - {pkg: github.com/nalora/nalora/internal/core/ledger/recordstore, desc: use package ledger}
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)$
          msg: deterministic code receives the time as an argument
        - pattern: ^rand\.(N|Int|IntN|Int32|Int32N|Int64|Int64N|Uint|UintN|Uint32|Uint32N|Uint64|Uint64N|Float32|Float64|ExpFloat64|NormFloat64|Perm|Shuffle)$
          msg: deterministic code uses the configured *rand.Rand
    funlen: {lines: 60, statements: 50}
    gocognit: {min-complexity: 30}
    lll: {line-length: 140, tab-width: 4}
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: unreachable-code
        - name: unused-parameter
        - name: var-naming
          arguments: [[], [], [{skipPackageNameChecks: true}]]
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: ^(protocol|internal/core)/
      - linters: [forbidigo]
        path: _test\.go$
      - linters: [funlen, gocognit]
        path: _test\.go$
