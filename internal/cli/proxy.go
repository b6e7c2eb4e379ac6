package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	defaultProxyListen   = "127.0.0.1:7410"
	minProxyTokenBytes   = 16
	maxProxyConnections  = 8192
	proxyShutdownTimeout = 5 * time.Second
)

type proxyOptions struct {
	wallet                   walletFlags
	listenAddress, tokenPath string
	timeout                  time.Duration
}

func newProxyCommand() *cobra.Command {
	options := &proxyOptions{}
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve a wallet's verified payments and balances as plain JSON on loopback",
		Long: `Serve a wallet's verified payments and balances as plain JSON on loopback.

Every request carries "Authorization: Bearer TOKEN". Whoever has the token can spend from the wallet.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runProxy(command) },
	}
	options.wallet.addFlags(command)
	command.Flags().StringVar(&options.listenAddress, "listen", defaultProxyListen, "the loopback `address` to listen on")
	command.Flags().StringVar(&options.tokenPath, "token-file", "",
		"the `file` with the bearer token, created if absent (default: proxy.token in the state directory)")
	addDurationFlag(command, &options.timeout, "timeout", defaultWalletTimeout, "how long a request waits for the network")
	return command
}

func (o *proxyOptions) runProxy(command *cobra.Command) error {
	address, err := net.ResolveTCPAddr("tcp", o.listenAddress)
	if err != nil || !address.IP.IsLoopback() {
		return fmt.Errorf("--listen is %q, expected a loopback HOST:PORT, because the proxy has no TLS", o.listenAddress)
	}
	wallet, err := o.wallet.openWallet(command)
	if err != nil {
		return err
	}
	defer wallet.client.Close()
	if err := store.MakeDirectory(vfs.Default, wallet.stateDirectory); err != nil {
		return err
	}
	config := proxy.Config{Client: wallet.client, Account: wallet.account, Timeout: o.timeout}
	tokenPath := cmp.Or(o.tokenPath, filepath.Join(wallet.stateDirectory, "proxy.token"))
	if config.Token, err = loadOrCreateToken(tokenPath); err != nil {
		return err
	}
	if o.wallet.delegation == "" {
		if _, err := importProxyKeys(command, wallet); err != nil {
			return err
		}
		go func() { _ = wallet.account.SyncKeys(command.Context()) }() // After a failure, a payment tries again and reports it.
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	url := "http://" + listener.Addr().String()
	result := map[string]any{"url": url, "address": wallet.account.GetAddress(), "token_file": tokenPath}
	err = printResult(command, result, "Serving %s at %s. Try:\n\n  curl -H \"Authorization: Bearer $(cat %q)\" %[2]s/v1/balance",
		wallet.account.GetAddress(), url, tokenPath)
	if err != nil {
		return err
	}
	return serveUntilDone(command.Context(), listener, proxy.NewHandler(config))
}

// loadOrCreateToken lets a group read the file, so that a service under another user can share it.
func loadOrCreateToken(path string) (string, error) {
	err := atomicfile.CheckPrivate(path, 0o640)
	if errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.Create(path, []byte(rand.Text()+"\n"), 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) { // Another proxy may have just created it.
		return "", fmt.Errorf("token file: %w", err)
	}
	content, err := os.ReadFile(path)
	token := strings.TrimSpace(string(content))
	if err == nil && len(token) < minProxyTokenBytes {
		err = fmt.Errorf("the token in %s has %d bytes, expected at least %d", path, len(token), minProxyTokenBytes)
	}
	return token, err
}

// serveUntilDone cancels the requests in progress when ctx ends, and waits for their responses.
func serveUntilDone(ctx context.Context, listener net.Listener, handler http.Handler) error {
	maxConnections := httpserver.ComputeConnectionLimit(maxProxyConnections)
	server := httpserver.New(handler)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(httpserver.NewListener(listener, maxConnections)) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), proxyShutdownTimeout)
		defer cancel()
		return errors.Join(server.Shutdown(shutdownContext), server.Close())
	}
}
