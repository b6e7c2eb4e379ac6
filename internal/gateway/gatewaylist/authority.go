package gatewaylist

import (
	"errors"
	"slices"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

var errRetiredUnion = errors.New("a resolution has replaced the union keys that approved this list; they can only hand over " +
	"to the current keys, in a list with those as --union-key and --union-threshold that changes no gateway")

// checkAuthority refuses a list that does not descend from the union in the shard's registry, unless it only hands over to that union.
func (h *Holder) checkAuthority(list *protocol.GatewayList) error {
	if h.config.GetUnion == nil {
		return nil
	}
	current := h.config.GetUnion()
	isCurrent := func(union *protocol.Union) bool {
		return union != nil && union.Threshold == current.Threshold && ContainsSameElements(union.Keys, current.Keys)
	}
	namesCurrent := func(change protocol.ApprovedDecision) bool { return isCurrent(change.Decision.NextUnion) }
	if isCurrent(&h.config.Network.Genesis.Union) || slices.ContainsFunc(list.UnionChanges, namesCurrent) ||
		(namesCurrent(list.Current) && (ContainsSameElements(list.Gateways, h.listGateways()) || h.isServedByOthers(list))) {
		return nil
	}
	return errRetiredUnion
}

// isServedByOthers reports whether gateways of two operators have adopted list. A gateway that has missed the list before a handover
// cannot check for itself that the handover changes no gateway. It requires the mutex.
func (h *Holder) isServedByOthers(list *protocol.GatewayList) bool {
	hash, operatorCount := protocol.HashValue(&list.Current.Decision), 0
	for _, polled := range h.polledDecisions {
		if polled == hash {
			operatorCount++
		}
	}
	return operatorCount >= lightclient.DefaultWitnesses
}

// ContainsSameElements compares two slices without repeated elements.
func ContainsSameElements[T comparable](first, second []T) bool {
	return len(first) == len(second) && !slices.ContainsFunc(first, func(element T) bool { return !slices.Contains(second, element) })
}
