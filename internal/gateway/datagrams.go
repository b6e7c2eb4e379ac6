package gateway

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/gateway/datagramserver"
	"github.com/nalora/nalora/internal/gateway/service"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/internal/node"
)

const (
	// ticketKeysName is the file of the ticket.Keyring in the data directory.
	ticketKeysName = "ticket-keys"
	// keyErrorInterval spaces the warnings about a keyring that cannot be saved.
	keyErrorInterval = time.Minute
)

// listenDatagrams returns nil if the gateway serves no datagrams. settings needs only Follower and GetListSequence.
func listenDatagrams(
	ctx context.Context, process *node.Node, apiServer *apiServer, handlers *service.Service, settings datagramserver.Config,
) (*datagramserver.Server, error) {
	address := process.Config.Gateway.DatagramListen
	if address == config.DatagramsOff || address == "" && process.Config.Gateway.TLSCertificate == "" {
		return nil, nil //nolint:nilnil // There is no server.
	}
	warnings := rate.Sometimes{Interval: keyErrorInterval}
	settings.OnError = func(err error) {
		warnings.Do(func() { process.Logger.Warn("the file of the ticket keys is out of date", "error", err) })
	}
	var err error
	if settings.Keyring, err = ticket.Open(time.Now(), filepath.Join(process.Config.DataDirectory, ticketKeysName)); err != nil {
		settings.OnError(err)
	}
	if apiServer.certificates != nil {
		settings.GetCertificate = apiServer.certificates.GetCurrent
	}
	settings.Shard, settings.Limiter = handlers, apiServer.limiter
	settings.Submissions, settings.Table, settings.Errors = handlers.GetSubmissions()
	settings.AnnouncesPort, settings.CoreCount, settings.Registerer = address != "", process.ComputeWorkers, process.Metrics
	server, err := datagramserver.Listen(ctx, cmp.Or(address, apiServer.listener.Addr().String()), settings)
	if err != nil {
		return nil, fmt.Errorf(`key "gateway.datagram_listen": %w`, err)
	}
	process.Logger.Info("datagram server is listening", "datagram_listen", server.GetAddress().String())
	return server, nil
}
