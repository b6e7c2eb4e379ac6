package devnet

import (
	"fmt"
	"io"
	"net"
)

// The range lies below the ephemeral ports, so no outgoing connection takes the port of a stopped node.
const (
	firstLocalPort = 17400
	lastLocalPort  = 32767
)

// portAllocator reserves a TCP port by holding the UDP port of the same number. Concurrent networks
// therefore never choose the same port, and a reservation ends with its process.
type portAllocator struct {
	skippedCount int // Ports from firstLocalPort that were reserved or found busy.
	reservations []io.Closer
}

func (a *portAllocator) reserveRange(count int) (firstPort int, err error) {
	rangeBegin := len(a.reservations)
	for port := firstLocalPort + a.skippedCount; port <= lastLocalPort; port++ {
		a.skippedCount++
		if err = a.reservePort(port); err != nil {
			a.releaseFrom(rangeBegin)
		} else if len(a.reservations) == rangeBegin+count {
			return port - count + 1, nil
		}
	}
	return 0, fmt.Errorf("no %d consecutive free ports between %d and %d (last error: %w)", count, firstLocalPort, lastLocalPort, err)
}

func (a *portAllocator) reservePort(port int) error {
	host := net.ParseIP(loopbackHost)
	reservation, err := net.ListenUDP("udp4", &net.UDPAddr{IP: host, Port: port})
	if err != nil {
		return err
	}
	a.reservations = append(a.reservations, reservation)
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: host, Port: port})
	if err != nil {
		return err
	}
	return listener.Close()
}

func (a *portAllocator) releaseFrom(index int) {
	for _, reservation := range a.reservations[index:] {
		_ = reservation.Close()
	}
	a.reservations = a.reservations[:index]
}
