// Package transport implements peer.Network with mutual TLS 1.3 over TCP.
//
// A node key is the identity of a peer: the certificate is self-signed, and the directory's routes say
// which keys are known. Two nodes share up to one control and one bulk connection, whichever side opened
// it, so a snapshot never queues ahead of a vote. Connections open on demand and close when idle, unless
// a route keeps them open.
//
// Every process puts a random instance ID in its certificate, and a message goes to each instance
// of its recipient. So a restarted peer receives messages while its old connection is still timing out,
// and two processes that share a key are both heard.
//
// The transport sends no heartbeat. The kernel fails a connection whose data stays unacknowledged, and
// the next message opens a new one.
package transport
