package devnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// The range lies below the default ephemeral ports of every common system, the lowest of which is 16,000.
const (
	firstLocalPort = 8192
	lastLocalPort  = 15999
	localPortCount = lastLocalPort - firstLocalPort + 1
)

// portAllocator reserves a TCP port by holding the UDP port of the same number at reservationHost. Concurrent networks
// therefore never choose the same port, and a reservation ends with its process.
type portAllocator struct {
	nextPort     int // Zero before the first search.
	reservations []io.Closer
}

// reserveRange searches from a random port, so that a new network rarely takes the ports of a stopped one.
func (a *portAllocator) reserveRange(count int) (firstPort int, err error) {
	if a.nextPort == 0 {
		a.nextPort = firstLocalPort + rand.IntN(localPortCount)
	}
	for range localPortCount {
		if a.nextPort+count-1 > lastLocalPort {
			a.nextPort = firstLocalPort
		}
		firstPort = a.nextPort
		if err = a.reserveRangeAt(firstPort, count); err == nil {
			a.nextPort += count
			return firstPort, nil
		}
		a.nextPort++
	}
	return 0, fmt.Errorf("no %d consecutive free ports between %d and %d (last error: %w)", count, firstLocalPort, lastLocalPort, err)
}

// reserveRangeAt reserves all count ports from firstPort, or none.
func (a *portAllocator) reserveRangeAt(firstPort, count int) error {
	previousCount := len(a.reservations)
	for port := firstPort; port < firstPort+count; port++ {
		if err := a.reservePort(port); err != nil {
			a.releaseFrom(previousCount)
			return err
		}
	}
	return nil
}

func (a *portAllocator) reservePort(port int) error {
	host := net.ParseIP(loopbackHost)
	reservation, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(reservationHost), Port: port})
	if err != nil {
		return err
	}
	a.reservations = append(a.reservations, reservation)
	binding, err := excludeFromEphemeralPorts(&net.TCPAddr{IP: host, Port: port})
	if err != nil {
		return err
	}
	a.reservations = append(a.reservations, binding)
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
