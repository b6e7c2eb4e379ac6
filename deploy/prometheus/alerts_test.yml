# Each alert fires for the failing instance and not for the healthy one: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="failing",job="nalora"}', values: 0+0x30}
      - {series: 'up{instance="healthy",job="nalora"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraNodeDown
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing, job: nalora}
            exp_annotations: {summary: "failing does not answer scrapes"}
  - interval: 1m
    input_series:
      - {series: 'nalora_chain_tip_age_seconds{instance="failing"}', values: 0+60x30}
      - {series: 'nalora_chain_tip_age_seconds{instance="healthy"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraNoRecentBlock
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "failing has no recent block: the shard is stalled or the node is behind"}
  - interval: 1m
    input_series:
      - {series: 'nalora_validator_is_member{instance="failing"}', values: 1+0x30}
      - {series: 'nalora_validator_is_member{instance="healthy"}', values: 1+0x30}
      - {series: 'nalora_validator_total_stake{instance="failing"}', values: 300+0x30}
      - {series: 'nalora_validator_total_stake{instance="healthy"}', values: 300+0x30}
      - {series: 'nalora_validator_active_stake{instance="failing"}', values: 200+0x30}
      - {series: 'nalora_validator_active_stake{instance="healthy"}', values: 201+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "failing sees at most 2/3 of the stake active"}
  - interval: 1m
    input_series:
      - {series: 'nalora_validator_is_member{instance="failing"}', values: 1+0x30}
      - {series: 'nalora_validator_is_member{instance="healthy"}', values: 1+0x30}
      - {series: 'nalora_validator_total_stake{instance="failing"}', values: 300+0x30}
      - {series: 'nalora_validator_total_stake{instance="healthy"}', values: 300+0x30}
      - {series: 'nalora_validator_active_stake{instance="failing"}', values: 239+0x30}
      - {series: 'nalora_validator_active_stake{instance="healthy"}', values: 240+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraQuorumAtRisk
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations: {summary: "failing sees less than 80% of the stake active"}
  - interval: 1m
    input_series:
      - {series: 'nalora_chain_disk_error{instance="failing"}', values: 1+0x30}
      - {series: 'nalora_chain_disk_error{instance="healthy"}', values: 0+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraDiskError
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "failing cannot write its block log"}
  - interval: 1m
    input_series:
      - {series: 'nalora_validator_is_ready{instance="failing"}', values: 0+0x30}
      - {series: 'nalora_validator_is_ready{instance="healthy"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraValidatorNotReady
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "failing is not voting"}
  - interval: 1m
    input_series:
      - {series: 'nalora_chain_certification_seconds_bucket{instance="failing",le="1"}', values: 0+90x30}
      - {series: 'nalora_chain_certification_seconds_bucket{instance="healthy",le="1"}', values: 0+100x30}
      - {series: 'nalora_chain_certification_seconds_bucket{instance="failing",le="2"}', values: 0+100x30}
      - {series: 'nalora_chain_certification_seconds_bucket{instance="healthy",le="2"}', values: 0+100x30}
      - {series: 'nalora_chain_certification_seconds_bucket{instance="failing",le="+Inf"}', values: 0+100x30}
      - {series: 'nalora_chain_certification_seconds_bucket{instance="healthy",le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraSlowCertification
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations: {summary: "failing commits 1% of blocks more than 1 s after their proposal"}
  - interval: 1m
    input_series:
      - {series: 'nalora_channel_backlog_age_seconds{instance="failing",destination="3"}', values: 0+60x30}
      - {series: 'nalora_channel_backlog_age_seconds{instance="healthy",destination="3"}', values: 2+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraChannelDelayed
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing, destination: "3"}
            exp_annotations: {summary: "Shard 3 is not acknowledging transfers"}
  - interval: 1m
    input_series:
      - {series: 'nalora_channel_backlog_entries{instance="failing",destination="3"}', values: 5000001+0x30}
      - {series: 'nalora_channel_backlog_entries{instance="healthy",destination="3"}', values: 500+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraChannelNearlyFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing, destination: "3"}
            exp_annotations: {summary: "The backlog for shard 3 is over half of its limit"}
  - interval: 1m
    input_series:
      - {series: 'nalora_gateway_pool_transactions{instance="failing"}', values: 50000+0x30}
      - {series: 'nalora_gateway_pool_transactions{instance="healthy"}', values: 20000+0x30}
      - {series: 'nalora_gateway_outstanding_transactions{instance="failing"}', values: 15000+0x30}
      - {series: 'nalora_gateway_outstanding_transactions{instance="healthy"}', values: 15000+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraGatewayBacklog
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations: {summary: "failing admits transfers faster than its shard certifies them"}
  - interval: 1m
    input_series:
      - {series: 'nalora_loop_rejected_messages_total{instance="failing",topic="batch"}', values: 0+600x30}
      - {series: 'nalora_loop_rejected_messages_total{instance="healthy",topic="batch"}', values: 0+1x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraRejectedMessages
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing, topic: batch}
            exp_annotations: {summary: "failing keeps receiving invalid batch messages"}
