package node

import (
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

// ConvertBool returns the value of a gauge that is 1 or 0.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// healthCollector exports the newest summary. Its series change with the committee, so it describes none in advance.
type healthCollector struct {
	rolePrefix string
	getSummary func() *health.Summary
}

func newHealthCollector(roleName string, getSummary func() *health.Summary) healthCollector {
	return healthCollector{rolePrefix: roleName + "_", getSummary: getSummary}
}

func (healthCollector) Describe(chan<- *prometheus.Desc) {}

func (c healthCollector) Collect(samples chan<- prometheus.Metric) {
	summary := c.getSummary()
	if summary == nil {
		return
	}
	addGauge := func(name, help string, labels prometheus.Labels, value float64) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc("nalora_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	addGauge("build_info", "The release, and the newest protocol version that it supports.",
		prometheus.Labels{"release": GetRelease(), "protocol_version": strconv.Itoa(protocol.Version)}, 1)
	isCurrent := time.Since(summary.CreatedAt) < loopCallTimeout
	addGauge(c.rolePrefix+"is_ready", "1 if /readyz succeeds.", nil, ConvertBool(isCurrent && summary.CheckReadiness() == nil))
	if !isCurrent { // The loop is blocked.
		return
	}
	addGauge("clock_offset_seconds", "This node's clock minus the committee's.", nil, summary.ClockOffsetSeconds)
	addGauge(c.rolePrefix+"total_stake", "Stake of the committee.", nil, float64(summary.TotalStake))
	for _, name := range []string{"online_stake", "active_stake"} { // Users' alert rules refer to both.
		addGauge(c.rolePrefix+name, "Stake of the voting members; a quorum is over 2/3 of the total.", nil, float64(summary.OnlineStake))
	}
	for _, code := range health.ListCodes() {
		holds := slices.ContainsFunc(summary.Conditions, func(condition health.Condition) bool { return condition.Code == code })
		addGauge("condition", "1 while the condition holds.",
			prometheus.Labels{"code": string(code), "severity": string(code.GetDefinition().Severity)}, ConvertBool(holds))
	}
	addUpgradeGauges(addGauge, &summary.Upgrade)
	for _, member := range summary.Members {
		labels := prometheus.Labels{"member": member.Name, "node_key": member.NodeKey.String()}
		addGauge("member_stake", "Stake of a member.", labels, float64(member.Stake))
		addGauge("member_is_reachable", "1 if a member reports or signs.", labels, ConvertBool(member.State != health.MemberUnreachable))
		addGauge("member_is_voting", "1 if a member votes.", labels, ConvertBool(member.State == health.MemberVoting))
		if member.Release != "" {
			addGauge("member_clock_offset_seconds", "A member's clock minus the committee's.", labels, member.ClockOffsetSeconds)
			addGauge("member_protocol_version", "A member's newest protocol version.", labels, float64(member.ProtocolVersion))
		}
	}
}
