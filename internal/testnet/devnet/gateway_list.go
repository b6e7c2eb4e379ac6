package devnet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
)

// gatewayListFileName names the copy of the published list, which is the --previous of a user's next one.
const gatewayListFileName = "gateways.json"

// publishGateways publishes the gateways of the client configuration, unless the newest list has them already or needs
// other union keys than the seed's.
func (l *Local) publishGateways(ctx context.Context) error {
	network, err := client.LoadNetwork(l.Network.ClientConfigPath())
	if err != nil {
		return err
	}
	var list *protocol.GatewayList
	for _, gateway := range network.Gateways {
		newer, err := gatewaylist.FetchList(ctx, gateway.URL, network.ID, list.GetSequence())
		if err != nil {
			return fmt.Errorf("read the gateway list: %w", err)
		} else if newer != nil {
			list = newer
		}
	}
	next := protocol.NewGatewayList(network.ID, list, network.Gateways, nil)
	if list == nil || len(next.UnionChanges) == 0 && !slices.Equal(list.Gateways, next.Gateways) {
		list = next
		for _, key := range DeriveUnionKeys(l.Network.Spec.Seed)[:UnionThreshold] {
			list.Approve(key)
		}
	}
	err = genesis.WriteGatewayList(filepath.Join(l.Network.Directory, gatewayListFileName), list)
	for _, gateway := range network.Gateways {
		err = errors.Join(err, gatewaylist.PublishList(ctx, gateway.URL, list))
	}
	return err
}
