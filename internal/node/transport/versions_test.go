package transport

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
)

func selectVersion(version uint64) func(*Config) {
	return func(config *Config) { config.Version = version }
}

// sendEveryVariant sends a message that only version 7 has, and then one that has gained a field in version 6.
func (n *testNode) sendEveryVariant(to *testNode, topic peer.Topic) {
	n.SendVariants(to.self, topic, []peer.Variant{{MinVersion: 7, Payload: []byte("new message")}})
	n.SendVariants(to.self, topic, []peer.Variant{{MinVersion: 6, Payload: []byte("new field")}, {MinVersion: 5, Payload: []byte("old")}})
}

func TestLinkCarriesTheNewestVariantThatBothEndsDecode(t *testing.T) {
	expectedPayloads := map[uint64][]string{5: {"old"}, 6: {"new field"}, 7: {"new message", "new field"}}
	for _, versions := range [][2]uint64{{5, 5}, {5, 7}, {7, 5}, {7, 6}, {6, 7}, {7, 7}} {
		t.Run(fmt.Sprint(versions), func(t *testing.T) {
			dialer, acceptor := startNode(t, 1, selectVersion(versions[0])), startNode(t, 2, selectVersion(versions[1]))
			dialer.routeTo(acceptor)
			acceptor.admitPeer(dialer)
			for _, topic := range []peer.Topic{peer.TopicHealth, peer.TopicSync} {
				for _, ends := range [][2]*testNode{{dialer, acceptor}, {acceptor, dialer}} { // The first waits for its link.
					ends[0].sendEveryVariant(ends[1], topic)
					for _, expected := range expectedPayloads[min(versions[0], versions[1])] {
						require.Equal(t, receivedMessage{ends[0].self, topic, expected}, ends[1].receiveMessage(t))
					}
				}
			}
		})
	}
}

func TestRolledBackPeerReceivesTheOldVariant(t *testing.T) {
	sender, upgraded := startPair(t, selectVersion(6))
	sender.sendEveryVariant(upgraded, peer.TopicHealth)
	require.Equal(t, "new field", upgraded.receiveMessage(t).payload)
	upgraded.Close()
	sender.waitForLinks(t, 0)

	rolledBack := startNode(t, 2, selectVersion(5))
	rolledBack.admitPeer(sender)
	sender.routeTo(rolledBack)
	sender.sendEveryVariant(rolledBack, peer.TopicHealth)
	require.Equal(t, "old", rolledBack.receiveMessage(t).payload)
}

func TestDialOffersNoMoreNamesThanAPeerAccepts(t *testing.T) {
	node := startNode(t, 1)
	names := node.listOfferedProtocols(channelKey{id: node.self})
	require.LessOrEqual(t, len(names), maxProtocolNames)
	node.admitPeer(node)
	_, isValid := node.verifyTicket(names)
	require.True(t, isValid)
}
