package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

// hostDialer opens TCP connections. A name lookup outlives the dial that started it, because a name server can need longer than
// connectTimeout every time.
type hostDialer struct {
	lookupHost    func(ctx context.Context, host string) ([]string, error)
	dialAddress   func(ctx context.Context, network, address string) (net.Conn, error)
	reportFailure func(err error, attributes ...any)
	lookups       singleflight.Group
	addresses     *lru.Cache[string, []string] // The last successful lookup of each host.
}

func newHostDialer(reportFailure func(err error, attributes ...any)) *hostDialer {
	addresses, _ := lru.New[string, []string](maxCachedHosts) // It fails only for a size below 1.
	return &hostDialer{
		lookupHost: net.DefaultResolver.LookupHost, dialAddress: (&net.Dialer{KeepAliveConfig: keepAlive}).DialContext,
		reportFailure: reportFailure, addresses: addresses,
	}
}

// resolveHost starts a lookup unless one is running, and waits for it only if no earlier one has succeeded.
func (d *hostDialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	result := d.lookups.DoChan(host, func() (any, error) {
		lookupCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		addresses, err := d.lookupHost(lookupCtx, host)
		if err == nil {
			d.addresses.Add(host, addresses[:min(len(addresses), maxHostAddresses)])
		} else {
			d.reportFailure(err, "host", host)
		}
		return nil, err
	})
	waitCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if !d.addresses.Contains(host) {
		select {
		case <-result:
		case <-waitCtx.Done():
		}
	}
	if addresses, isFound := d.addresses.Get(host); isFound {
		return addresses, nil
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("host %s is not resolved", host)}
}

// dial connects to all addresses of the host at once, so that a dead one costs no time, and returns the first connection.
func (d *hostDialer) dial(ctx context.Context, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	first, failures := make(chan net.Conn, 1), make([]error, len(addresses))
	var dials sync.WaitGroup
	for index, address := range addresses {
		dials.Go(func() {
			connection, err := d.dialAddress(ctx, "tcp", net.JoinHostPort(address, port))
			if failures[index] = err; err != nil {
				return
			}
			select {
			case first <- connection:
				cancel()
			default:
				_ = connection.Close() // Nothing was sent.
			}
		})
	}
	dials.Wait()
	if len(first) == 0 {
		return nil, errors.Join(failures...)
	}
	return <-first, nil
}
