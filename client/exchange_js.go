//go:build !nobatches

package client

// canExchange gives each batch its own request, because fetch is half-duplex.
const canExchange = false

func (*batchLane) openExchange(*connection) *resultStream { return nil }
