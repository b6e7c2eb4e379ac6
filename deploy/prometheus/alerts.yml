# Example alert rules. docs/operate/monitoring.md says what to do about each.
groups:
  - name: nalora
    rules:
      - alert: NaloraNodeDown
        expr: up{job="nalora"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not respond to scrapes"
      - alert: NaloraNoRecentBlock
        expr: nalora_chain_tip_age_seconds > 10
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no recent block: the shard is stalled or the node is behind"
      - alert: NaloraQuorumLost
        expr: 3 * nalora_validator_active_stake <= 2 * nalora_validator_total_stake and nalora_validator_is_member == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees at most 2/3 of the stake active"
      - alert: NaloraQuorumAtRisk
        expr: nalora_validator_active_stake / nalora_validator_total_stake < 0.8 and nalora_validator_is_member == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sees less than 80% of the stake active"
      - alert: NaloraDiskError
        expr: nalora_chain_disk_error == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its block log"
      - alert: NaloraValidatorNotReady
        expr: nalora_validator_is_ready == 0 unless on (instance) nalora_condition{code="not_registered"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not voting"
      - alert: NaloraSlowCertification
        expr: histogram_quantile(0.99, rate(nalora_chain_certification_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} commits 1% of blocks more than 1 s after their proposal"
      - alert: NaloraChannelDelayed
        expr: nalora_channel_backlog_age_seconds > 30
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.destination }} is not acknowledging transfers"
      - alert: NaloraChannelNearlyFull
        expr: nalora_channel_backlog_entries > 5e6
        labels: {severity: critical}
        annotations:
          summary: "The backlog for shard {{ $labels.destination }} is over half of its limit"
      - alert: NaloraGatewayBacklog
        expr: nalora_gateway_pool_transactions - nalora_gateway_outstanding_transactions > 10000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} admits transfers faster than its shard certifies them"
      - alert: NaloraRejectedMessages
        expr: rate(nalora_loop_rejected_messages_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps receiving invalid {{ $labels.topic }} messages"
      - alert: NaloraMemberUnreachable
        expr: max by (member, node_key) (nalora_member_is_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No monitored node hears from the member {{ $labels.member }}"
      - alert: NaloraMemberNotVoting
        expr: max by (member, node_key) (nalora_member_is_voting) == 0 and max by (member, node_key) (nalora_member_is_reachable) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The member {{ $labels.member }} runs but does not vote"
      - alert: NaloraShardStalled
        expr: nalora_condition{severity="stall"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports a stall: {{ $labels.code }}"
      - alert: NaloraNodeError
        expr: nalora_condition{severity="error"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} needs its operator: {{ $labels.code }}"
      - alert: NaloraNodeWarning
        expr: nalora_condition{severity="warning"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}"
      - alert: NaloraGatewayNotReady
        expr: nalora_gateway_is_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot serve current data"
      - alert: NaloraClockOffset
        expr: abs(nalora_clock_offset_seconds) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 0.5 s from the committee's"
      - alert: NaloraBlockTimeAhead
        expr: nalora_chain_tip_age_seconds < -2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The newest block is ahead of the clock of {{ $labels.instance }}"
      - alert: NaloraNoTargets
        expr: absent(up{job="nalora"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus scrapes no node"
      - alert: NaloraWatchdog
        expr: vector(1)
        labels: {severity: none}
        annotations:
          summary: "This alert always fires; its absence means that Prometheus or its host is down"
      - alert: NaloraDataLost
        expr: nalora_storage_missing_records > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No reachable node has a copy of data that {{ $labels.instance }} has lost"
      - alert: NaloraDiskBudgetReached
        expr: nalora_disk_remaining_seconds == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no disk budget left for new transfers"
      - alert: NaloraDiskUnreliable
        expr: increase(nalora_storage_repaired_records_total[1h]) > 0 or increase(nalora_storage_failed_writes_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} damaged a record or failed a write in the last hour"
