package client

import (
	"testing"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/storage/sampletest"
)

func TestTicketsOfVersion5Decode(t *testing.T) {
	sampletest.RequireEncoding(t, "tickets-v1.bin", &shardTickets{records: []ticketRecord{{
		url: "https://gateway.example", grant: datagram.Grant{Ticket: []byte{1}, Port: 2, LifetimeSeconds: 3},
		issuedAt: 4, handshakeAt: 8, roundTripMicros: 5, failureCount: 6, failedAt: 7,
	}}})
}
