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
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/proxy"
)

const (
	defaultProxyListen   = "127.0.0.1:7410"
	minProxyTokenBytes   = 16
	proxyReadTimeout     = 10 * time.Second
	proxyShutdownTimeout = 5 * time.Second
)

func newProxyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve a wallet's verified payments and balances as plain JSON on loopback",
		Long: `Serve a wallet's verified payments and balances as plain JSON on loopback.

Every request carries "Authorization: Bearer TOKEN". Whoever has the token can spend from the wallet.`,
		Args: cobra.NoArgs,
	}
	wallet := &walletFlags{}
	wallet.addFlags(command)
	listenAddress := command.Flags().String("listen", defaultProxyListen, "the loopback `address` to listen on")
	tokenPath := command.Flags().String("token-file", "", "the `file` with the bearer token, created if absent (default WALLET.state/proxy.token)")
	timeout := command.Flags().Duration("timeout", defaultWalletTimeout, "how long a request waits for the network")
	command.RunE = func(command *cobra.Command, _ []string) error {
		address, err := net.ResolveTCPAddr("tcp", *listenAddress)
		if err != nil || !address.IP.IsLoopback() {
			return fmt.Errorf("--listen is %q, expected a loopback HOST:PORT, because the proxy has no TLS", *listenAddress)
		}
		connected, account, err := wallet.openAccount()
		if err != nil {
			return err
		}
		defer connected.Close()
		directory, lock, err := lockWalletDirectory(wallet, connected, account, "proxy")
		if err != nil {
			return err
		}
		defer lock.Close()
		config := proxy.Config{Client: connected, Account: account, Timeout: *timeout}
		path := cmp.Or(*tokenPath, filepath.Join(wallet.getStateDirectory(), "proxy.token"))
		if config.Token, err = loadOrCreateToken(path); err != nil {
			return err
		}
		if wallet.delegation == "" {
			if config.Keys, err = proxy.OpenKeyStore(vfs.Default, directory); err != nil {
				return err
			}
			defer config.Keys.Close()
		}
		listener, err := net.ListenTCP("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
		url := "http://" + listener.Addr().String()
		if err := printResult(command, map[string]any{"url": url, "address": account.GetAddress(), "token_file": path},
			"Serving %s at %s. Try:\n\n  curl -H \"Authorization: Bearer $(cat %q)\" %[2]s/v1/balance", account.GetAddress(), url, path); err != nil {
			return err
		}
		return serveUntilDone(command.Context(), listener, proxy.NewHandler(config))
	}
	return command
}

func loadOrCreateToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		token := rand.Text()
		return token, renameio.WriteFile(path, []byte(token+"\n"), 0o600)
	}
	token := strings.TrimSpace(string(content))
	if err == nil && len(token) < minProxyTokenBytes {
		err = fmt.Errorf("the token in %s has %d bytes, expected at least %d", path, len(token), minProxyTokenBytes)
	}
	return token, err
}

// serveUntilDone cancels the requests in progress when ctx ends, and waits for their responses.
func serveUntilDone(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: proxyReadTimeout, BaseContext: func(net.Listener) context.Context { return ctx }}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), proxyShutdownTimeout)
		defer cancel()
		return errors.Join(server.Shutdown(shutdownContext), server.Close())
	}
}
