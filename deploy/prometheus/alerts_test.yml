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
            exp_annotations: {summary: "failing does not respond to scrapes"}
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
      - {series: 'nalora_validator_is_ready{instance="retired"}', values: 0+0x30}
      - {series: 'nalora_condition{instance="retired",code="not_registered"}', values: 1+0x30}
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
  - interval: 1m
    input_series:
      - {series: 'nalora_member_is_reachable{instance="first",member="north"}', values: 0+0x30}
      - {series: 'nalora_member_is_reachable{instance="second",member="north"}', values: 0+0x30}
      - {series: 'nalora_member_is_reachable{instance="first",member="south"}', values: 0+0x30}
      - {series: 'nalora_member_is_reachable{instance="second",member="south"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraMemberUnreachable
        exp_alerts:
          - exp_labels: {severity: critical, member: north}
            exp_annotations: {summary: "No monitored node hears from the member north"}
  - interval: 1m
    input_series:
      - {series: 'nalora_member_is_reachable{instance="first",member="north"}', values: 1+0x30}
      - {series: 'nalora_member_is_voting{instance="first",member="north"}', values: 0+0x30}
      - {series: 'nalora_member_is_reachable{instance="first",member="south"}', values: 1+0x30}
      - {series: 'nalora_member_is_voting{instance="first",member="south"}', values: 1+0x30}
      - {series: 'nalora_member_is_reachable{instance="first",member="east"}', values: 0+0x30}
      - {series: 'nalora_member_is_voting{instance="first",member="east"}', values: 0+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraMemberNotVoting
        exp_alerts:
          - exp_labels: {severity: warning, member: north}
            exp_annotations: {summary: "The member north runs but does not vote"}
  - interval: 1m
    input_series:
      - {series: 'nalora_condition{instance="failing",code="stalled",severity="stall"}', values: 1+0x30}
      - {series: 'nalora_condition{instance="healthy",code="stalled",severity="stall"}', values: 0+0x30}
      - {series: 'nalora_condition{instance="healthy",code="cut_off",severity="unready"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraShardStalled
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing, code: stalled}
            exp_annotations: {summary: "failing reports a stall: stalled"}
  - interval: 1m
    input_series:
      - {series: 'nalora_condition{instance="failing",code="ejected",severity="error"}', values: 1+0x30}
      - {series: 'nalora_condition{instance="healthy",code="ejected",severity="error"}', values: 0+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraNodeError
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing, code: ejected}
            exp_annotations: {summary: "failing needs its operator: ejected"}
  - interval: 1m
    input_series:
      - {series: 'nalora_condition{instance="failing",code="certificate_expiring",severity="warning"}', values: 1+0x30}
      - {series: 'nalora_condition{instance="healthy",code="history_missing",severity="warning"}', values: 0+0x15 1+0x15}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraNodeWarning
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing, code: certificate_expiring}
            exp_annotations: {summary: "failing reports certificate_expiring"}
  - interval: 1m
    input_series:
      - {series: 'nalora_gateway_is_ready{instance="failing"}', values: 0+0x30}
      - {series: 'nalora_gateway_is_ready{instance="healthy"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraGatewayNotReady
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "failing cannot serve current data"}
  - interval: 1m
    input_series:
      - {series: 'nalora_clock_offset_seconds{instance="failing"}', values: -0.6+0x30}
      - {series: 'nalora_clock_offset_seconds{instance="healthy"}', values: 0.1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraClockOffset
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations: {summary: "The clock of failing is over 0.5 s from the committee's"}
  - interval: 1m
    input_series:
      - {series: 'nalora_chain_tip_age_seconds{instance="failing"}', values: -86400+60x30}
      - {series: 'nalora_chain_tip_age_seconds{instance="healthy"}', values: -0.5+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraBlockTimeAhead
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "The newest block is ahead of the clock of failing"}
  - interval: 1m
    input_series:
      - {series: 'up{instance="first",job="other"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraNoTargets
        exp_alerts:
          - exp_labels: {severity: critical, job: nalora}
            exp_annotations: {summary: "Prometheus scrapes no node"}
  - interval: 1m
    input_series:
      - {series: 'up{instance="first",job="nalora"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraWatchdog
        exp_alerts:
          - exp_labels: {severity: none}
            exp_annotations: {summary: "This alert always fires; its absence means that Prometheus or its host is down"}
  - interval: 1m
    input_series:
      - {series: 'nalora_storage_missing_records{instance="failing"}', values: 2+0x30}
      - {series: 'nalora_storage_missing_records{instance="healthy"}', values: 0+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraDataLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "No reachable node has a copy of data that failing has lost"}
  - interval: 1m
    input_series:
      - {series: 'nalora_storage_repaired_records_total{instance="failing"}', values: 0+0x9 1+0x20}
      - {series: 'nalora_storage_repaired_records_total{instance="healthy"}', values: 3+0x30}
      - {series: 'nalora_storage_failed_writes_total{instance="healthy"}', values: 0+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraDiskUnreliable
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations: {summary: "The disk of failing damaged a record or failed a write in the last hour"}
  - interval: 1m
    input_series:
      - {series: 'nalora_disk_remaining_seconds{instance="failing"}', values: 0+0x30}
      - {series: 'nalora_disk_remaining_seconds{instance="healthy"}', values: 3600+0x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: NaloraDiskBudgetReached
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations: {summary: "failing has no disk budget left for new transfers"}
