package relay

import "time"

const (
	// deliveryInterval spaces the small slices of a relayer's stream.
	deliveryInterval = 120 * time.Millisecond
	// heavyDeliveryInterval is the longest interval of a heavy channel, which a destination requests while its views are long.
	heavyDeliveryInterval = 2 * deliveryInterval
	// keepAliveInterval fits twice into renewalInterval, so one lost keep-alive is not taken for silence.
	keepAliveInterval = 200 * time.Millisecond
	// renewalInterval spaces subscriptions, and slices that only acknowledge. A relayer that has heard nothing for that long
	// also asks other members. On a channel that has not advanced for that long, an entry of that age is overdue.
	renewalInterval = 500 * time.Millisecond
	// leaseDuration is how long a stream outlives its last renewal, and a relayer's subscription its term. On any
	// channel, an entry that has been final for that long is overdue.
	leaseDuration = 1200 * time.Millisecond
	// relayerTerm is how long one member relays a channel. A leader beside a non-leader relays for half as long.
	relayerTerm = 20 * time.Second
)
