package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/nalora/nalora/client"
)

// udpFaults are the probabilities of the faults of one client's datagrams.
type udpFaults struct {
	SendLoss    float64 `json:"send_loss"`
	ReceiveLoss float64 `json:"receive_loss"`
	// Duplication and Corruption apply in both directions. A corrupted datagram has one flipped bit.
	Duplication float64 `json:"duplication"`
	Corruption  float64 `json:"corruption"`
	// MaxDelayMs delays each sent datagram by a random time, which reorders them.
	MaxDelayMs     int  `json:"max_delay_ms"`
	RecordsPackets bool `json:"records_packets"`
}

// traffic counts a client's datagrams before any loss.
type traffic struct {
	TCPDialCount  int      `json:"tcp_dial_count"`
	SentCount     int      `json:"sent_count"`
	ReceivedCount int      `json:"received_count"`
	LostCount     int      `json:"lost_count"`
	Packets       [][]byte `json:"packets,omitempty"`
}

// faultyPath is the network between one client and all gateways.
type faultyPath struct {
	faults  udpFaults
	mutex   sync.Mutex
	random  *rand.Rand
	traffic traffic
}

func newFaultyPath(faults udpFaults, seed int) *faultyPath {
	return &faultyPath{faults: faults, random: rand.New(rand.NewPCG(uint64(seed), 0))}
}

func (p *faultyPath) getTraffic() traffic {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.traffic
}

func (p *faultyPath) dialTCP(ctx context.Context, _ client.Gateway, address string) (net.Conn, error) {
	p.mutex.Lock()
	p.traffic.TCPDialCount++
	p.mutex.Unlock()
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (p *faultyPath) dialUDP(ctx context.Context, _ client.Gateway, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	return &faultySocket{Conn: socket, path: p}, nil
}

// applyFaults increments packetCount, and returns the 0 to 2 copies of packet that arrive, and a delay for them.
func (p *faultyPath) applyFaults(packet []byte, loss float64, packetCount *int) (copies [][]byte, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*packetCount++
	if p.faults.RecordsPackets {
		p.traffic.Packets = append(p.traffic.Packets, bytes.Clone(packet))
	}
	if p.random.Float64() < loss {
		p.traffic.LostCount++
		return nil, 0
	}
	copies = append(copies, bytes.Clone(packet))
	if p.random.Float64() < p.faults.Duplication {
		copies = append(copies, bytes.Clone(packet))
	}
	if p.random.Float64() < p.faults.Corruption && len(packet) > 0 {
		copies[0][p.random.IntN(len(packet))] ^= 1 << p.random.IntN(8)
	}
	return copies, time.Duration(p.random.IntN(p.faults.MaxDelayMs+1)) * time.Millisecond
}

// faultySocket supports one reader.
type faultySocket struct {
	net.Conn
	path     *faultyPath
	received [][]byte
}

func (s *faultySocket) Write(packet []byte) (int, error) {
	copies, delay := s.path.applyFaults(packet, s.path.faults.SendLoss, &s.path.traffic.SentCount)
	for _, copied := range copies {
		if delay > 0 {
			time.AfterFunc(delay, func() { _, _ = s.Conn.Write(copied) }) // An error is one more loss.
		} else if _, err := s.Conn.Write(copied); err != nil {
			return 0, err
		}
	}
	return len(packet), nil
}

func (s *faultySocket) Read(buffer []byte) (int, error) {
	for len(s.received) == 0 {
		packet := make([]byte, 1<<11) // Larger than the SDK's buffer, so that an oversized datagram is recorded as such.
		byteCount, err := s.Conn.Read(packet)
		if err != nil {
			return 0, err
		}
		s.received, _ = s.path.applyFaults(packet[:byteCount], s.path.faults.ReceiveLoss, &s.path.traffic.ReceivedCount)
	}
	packet := s.received[0]
	s.received = s.received[1:]
	return copy(buffer, packet), nil
}
