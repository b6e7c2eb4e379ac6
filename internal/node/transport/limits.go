package transport

import (
	"net"
	"time"
)

// Limits of queues and connections.
const (
	maxControlQueueBytes = 16 << 20 // Per connection. An empty queue accepts a message of any permitted size.
	maxBulkQueueBytes    = 64 << 20
	maxUnknownQueueBytes = 256 << 10
	maxQueueFrames       = 8192
	maxLinksPerChannel   = 4 // Two instances, each with a connection in both directions.
	maxUnknownLinks      = 1024
	// maxPendingHandshakes is the number of later connections after which an unfinished handshake is closed.
	maxPendingHandshakes = 4096
	maxPeerAddresses     = 4096
	maxUsedTickets       = 4096
	maxAddressHandshakes = 16 // Of unknown peers, after their ClientHello.

	// All links share maxBudgetedFrameBytes for inbound payloads above maxUnbudgetedFrameBytes. Beside 8 faulty peers, one
	// of 21 MiB always fits.
	maxUnbudgetedFrameBytes = 2 << 20
	maxBudgetedFrameBytes   = 192 << 20

	// A key exchange costs up to 1 ms of a core.
	knownHandshakesPerSecond   = 4 // Per node key.
	unknownHandshakesPerSecond = 100
	// A ticket's signature check costs up to 0.1 ms.
	ticketsPerSecond = 500
	ticketBurst      = 64
	handshakeBurst   = 16

	// A frame on a link that an unknown peer opened costs one more frame per unknownFrameUnitBytes.
	unknownFrameUnitBytes     = 1 << 10
	unknownFramesPerSecond    = 50 // Per connection.
	unknownFrameBurst         = 100
	allUnknownFramesPerSecond = 500
	allUnknownFrameBurst      = 1000
)

// Bounds on name lookups.
const (
	lookupTimeout    = time.Minute // Above the resolver's own attempts at three name servers.
	maxCachedHosts   = 4096
	maxHostAddresses = 16
)

// Timeouts. After a partition ends, a control connection is usable within connectTimeout and two round
// trips, or at its next retransmission, which controlAcknowledgeTimeout keeps under a second away.
const (
	connectTimeout            = 800 * time.Millisecond // Below the kernel's first SYN retransmission.
	handshakeTimeout          = 2 * time.Second
	controlAcknowledgeTimeout = 1500 * time.Millisecond
	bulkAcknowledgeTimeout    = 4 * time.Second
	minRedialInterval         = 25 * time.Millisecond
	maxRedialInterval         = 200 * time.Millisecond
	maxPendingAge             = time.Second     // Of a message that waits for an unreachable peer.
	admissionTimeout          = 2 * time.Second // For the directory to learn the sender of a bulk message.
	minIdleTimeout            = 30 * time.Second
	maxIdleTimeout            = time.Minute
	unknownIdleTimeout        = 10 * time.Second
	maintenanceInterval       = time.Second
	errorLogInterval          = time.Second
)

// keepAlive probes only the connections that outlive maxIdleTimeout without traffic.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: maxIdleTimeout + 5*maintenanceInterval, Interval: 5 * time.Second, Count: 3}
