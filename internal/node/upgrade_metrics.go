package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nalora/nalora/internal/core/health"
)

func addUpgradeGauges(addGauge func(name, help string, labels prometheus.Labels, value float64), upgrade *health.Upgrade) {
	addGauge("protocol_active_version", "The protocol version that the shard runs.", nil, float64(upgrade.ActiveVersion))
	addGauge("protocol_target_version", "The version that the union has resolved, or else the active one.", nil,
		float64(upgrade.TargetVersion))
	addGauge("upgrade_supporting_stake", "Stake whose release supports the next version.", nil, float64(upgrade.SupportingStake))
	addGauge("upgrade_announced_stake", "Stake that has announced the target version in this epoch.", nil, float64(upgrade.AnnouncedStake))
	for _, prerequisite := range health.Prerequisites {
		addGauge("upgrade_waits_for", "1 while the activation of a version waits for the prerequisite.",
			prometheus.Labels{"prerequisite": string(prerequisite)}, ConvertBool(upgrade.WaitsFor == prerequisite))
	}
	listed := map[health.Gateway]bool{} // The configuration can repeat a follower.
	for _, gateway := range upgrade.Gateways {
		if !listed[gateway] {
			addGauge("follower_protocol_version", "A follower's newest protocol version, or 0 while it is silent.",
				prometheus.Labels{"follower": gateway.Name, "node_key": gateway.NodeKey.String()}, float64(gateway.ProtocolVersion))
		}
		listed[gateway] = true
	}
}
