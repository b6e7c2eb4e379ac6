package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// listWitnessTimeout bounds the wait for the lists of witnesses after an announcement.
	listWitnessTimeout = 1500 * time.Millisecond
	// searchWitnessTimeout, plus the round trips of a request, replaces it in a search. The gateways that the client has asked
	// until then are silent, or have announced their lists.
	searchWitnessTimeout = 250 * time.Millisecond
)

// fetchList returns a list of source that the union has approved, or nil without an error if source states that it has no newer
// one than the client.
func (d *discovery) fetchList(ctx context.Context, source *connection) (*protocol.GatewayList, error) {
	previous := d.list.Load()
	path := fmt.Sprintf("%s?after=%d", d.listPath, previous.GetSequence())
	// reportStage selects HTTP/1.1, so that this concurrent request does not move the client's others to HTTP/2.
	response, err := source.sendRequest(ctx, httpRequest{method: methodGet, path: path, reportStage: func(dispatch.Stage) {}})
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.body.Close() }()
	if response.statusCode == statusNoContent {
		return nil, nil
	} else if response.statusCode != statusOK {
		return nil, fmt.Errorf("GET %s: status %d", path, response.statusCode)
	}
	data, err := io.ReadAll(io.LimitReader(response.body, protocol.MaxGatewayListBytes))
	list := &protocol.GatewayList{}
	if err == nil {
		err = codec.Decode(data, list)
	}
	if err == nil {
		err = d.verifySuccessor(list, previous)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}

// compareWithWitnesses returns the newest among list and the lists of other operators' gateways that has all of their union changes.
// Retired union keys can sign any sequence number, so only a list with their retirement refutes them.
func (d *discovery) compareWithWitnesses(
	ctx context.Context, source *connection, list *protocol.GatewayList, timeout time.Duration,
) (*protocol.GatewayList, error) {
	if err := list.CheckSuccession(d.list.Load()); err != nil {
		return nil, err
	}
	witnessCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lists, operators := []*protocol.GatewayList{list}, map[string]bool{source.gateway.Operator: true}
	_ = failover.Plan[*connection, *protocol.GatewayList]{ // A wallet that reaches only one of its old gateways must still move.
		Endpoints: slices.DeleteFunc(failover.OrderEndpoints(d.client.gateways.Load().all), func(witness *connection) bool {
			isRepeated := operators[witness.gateway.Operator]
			operators[witness.gateway.Operator] = true
			return isRepeated
		}),
		RequiredCount: lightclient.DefaultWitnesses, HedgeDelay: searchHedgeDelay, SendRequest: d.fetchList,
		AcceptResponse: func(_ *connection, other *protocol.GatewayList) error {
			if other != nil {
				lists = append(lists, other)
			}
			return nil
		},
	}.Gather(witnessCtx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var newest *protocol.GatewayList
	for _, candidate := range lists {
		isRefuted := slices.ContainsFunc(lists, func(other *protocol.GatewayList) bool { return candidate.CheckUnionChanges(other) != nil })
		if !isRefuted && candidate.GetSequence() > newest.GetSequence() {
			newest = candidate
		}
	}
	if newest == nil {
		return nil, fmt.Errorf("%w: gateways serve lists with conflicting union changes", protocol.ErrOutdatedGatewayList)
	}
	return newest, nil
}
