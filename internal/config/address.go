package config

import (
	"fmt"
	"net"
	"strconv"
)

func checkListenAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil {
		return fmt.Errorf("%q is not HOST:PORT with a port of at most 65535", address)
	}
	return nil
}

// CheckDialAddress checks that address is HOST:PORT with a host and port that a peer can dial.
func CheckDialAddress(address string) error {
	if err := checkListenAddress(address); err != nil {
		return err
	}
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return fmt.Errorf("%q must name the host and port that peers dial", address)
	}
	return nil
}

// DeriveListenAddress returns the address on which to listen for connections to dialAddress: its port
// on all interfaces, because a public name need not belong to a local one, or dialAddress if it is loopback.
func DeriveListenAddress(dialAddress string) string {
	host, port, _ := net.SplitHostPort(dialAddress)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return dialAddress
	}
	return ":" + port
}
