# Example alert rules. docs/operate/monitoring.md says what to do about each.
groups:
  - name: nalora
    rules:
      - alert: NaloraNodeDown
        expr: up{job="nalora"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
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
        expr: nalora_validator_is_ready == 0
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
