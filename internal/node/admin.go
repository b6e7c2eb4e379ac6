package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/nalora/nalora/internal/httpserver"
)

const (
	loopCallTimeout     = 2 * time.Second
	maxAdminConnections = 64
)

var errNotRunning = errors.New("the node is starting or stopping")

// GetAdminAddress returns the bound address of the admin endpoint.
func (n *Node) GetAdminAddress() string { return n.adminAddress }

func (n *Node) startAdminServer(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", n.Config.AdminListen)
	if err != nil {
		return fmt.Errorf(`key "admin_listen": %w`, err)
	}
	n.adminAddress = listener.Addr().String()
	n.Admin.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{}))
	n.Admin.HandleFunc("GET /seeds", n.serveSeeds)
	n.Admin.HandleFunc("GET /healthz", n.serveHealth)
	n.Admin.HandleFunc("GET /readyz", n.serveFromLoop(func(now time.Time) ([]byte, error) {
		return []byte(`"ready"`), n.monitor.GetSummary(now).CheckReadiness()
	}))
	n.Admin.HandleFunc("GET /status", n.serveFromLoop(func(now time.Time) ([]byte, error) {
		return json.Marshal(n.role.BuildStatus(now, n.monitor.GetSummary(now)))
	}))
	n.Admin.HandleFunc("GET /debug/pprof/", restrictToLoopback(pprof.Index))
	n.Admin.HandleFunc("GET /debug/pprof/profile", restrictToLoopback(pprof.Profile))
	n.Admin.HandleFunc("GET /debug/pprof/trace", restrictToLoopback(pprof.Trace))
	server := httpserver.New(n.Admin)
	server.ErrorLog = slog.NewLogLogger(n.Logger.Handler(), slog.LevelWarn)
	go func() {
		if err := server.Serve(httpserver.NewListener(listener, maxAdminConnections)); !errors.Is(err, http.ErrServerClosed) {
			n.Logger.Error("admin endpoint stopped", "error", err)
		}
	}()
	n.closers = append(n.closers, server.Close)
	return nil
}

// restrictToLoopback keeps handler from the hosts for whose monitoring admin_listen was opened.
func restrictToLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if remote, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !remote.Addr().Unmap().IsLoopback() {
			http.Error(writer, "profiles are served only to a loopback address", http.StatusForbidden)
			return
		}
		handler(writer, request)
	}
}

// serveHealth fails only if the loop is stuck. A node that is still replaying its blocks is healthy.
func (n *Node) serveHealth(writer http.ResponseWriter, request *http.Request) {
	if err := n.callLoop(request.Context(), func(time.Time) {}); err != nil && !errors.Is(err, errNotRunning) {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(writer, []byte(`"healthy"`))
}

func (n *Node) serveFromLoop(buildBody func(now time.Time) ([]byte, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var body []byte
		var buildErr error
		err := n.callLoop(request.Context(), func(now time.Time) { body, buildErr = buildBody(now) })
		if err == nil {
			err = buildErr
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writeJSON(writer, body)
	}
}

func (n *Node) callLoop(ctx context.Context, callback func(now time.Time)) error {
	if !n.isRunning.Load() {
		return errNotRunning
	}
	ctx, cancel := context.WithTimeout(ctx, loopCallTimeout)
	defer cancel()
	if err := n.Loop.Call(ctx, callback); err != nil {
		return fmt.Errorf("the event loop did not respond within %s: %w", loopCallTimeout, err)
	}
	return nil
}

func writeJSON(writer http.ResponseWriter, body []byte) {
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(append(body, '\n')) // An error means that the client has disconnected.
}
