package node

import (
	"context"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/node/transport"
)

// Interceptor stands between a node's component and the transport, in both directions.
type Interceptor interface {
	peer.Network
	peer.Component
}

// InterceptorFactory returns the interceptor of component. It sends through process.Network.Transport, and lasts until ctx ends.
type InterceptorFactory func(ctx context.Context, process *Node, observed *chain.Chain, component peer.Component) (Interceptor, error)

type interceptorKey struct{}

// WithInterceptor returns a context under which Run installs an interceptor. Only fault tests use one.
func WithInterceptor(ctx context.Context, create InterceptorFactory) context.Context {
	return context.WithValue(ctx, interceptorKey{}, create)
}

// Network is the transport as a node's components use it.
type Network struct {
	*transport.Transport
	interceptor atomic.Pointer[Interceptor]
}

// Send implements peer.Network.
func (n *Network) Send(to peer.ID, topic peer.Topic, payload []byte) {
	if interceptor := n.interceptor.Load(); interceptor != nil {
		(*interceptor).Send(to, topic, payload)
	} else {
		n.Transport.Send(to, topic, payload)
	}
}

// installInterceptor returns what the event loop runs: the interceptor of ctx, or else component.
func (n *Node) installInterceptor(ctx context.Context, component peer.Component) (peer.Component, error) {
	create, isPresent := ctx.Value(interceptorKey{}).(InterceptorFactory)
	if !isPresent {
		return component, nil
	}
	interceptor, err := create(ctx, n, n.observed, component)
	if err == nil {
		n.Network.interceptor.Store(&interceptor)
	}
	return interceptor, err
}
