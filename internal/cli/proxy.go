package cli

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/bankfile"
	"github.com/nalora/nalora/client/sshagent"
	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	defaultProxyListen   = "127.0.0.1:7410"
	legacyProxyTokenName = "proxy.token"
	minProxyTokenBytes   = 16
	maxProxyTokenBytes   = 16 << 10
	maxProxyConnections  = 8192
	proxyShutdownTimeout = 5 * time.Second
	// proxyWriteTimeout is long because a slow reader's kernel accepts more only after hundreds of kilobytes have been consumed.
	proxyWriteTimeout = time.Minute
)

type proxyOptions struct {
	wallet                       walletFlags
	listenAddress, tokenPath     string
	timeout                      time.Duration
	readTokenPaths               []string
	requestLogPath, accountsPath string
	webhook                      webhookFlags
	certificate                  httpserver.CertificateFiles
}

func newProxyCommand() *cobra.Command {
	options := &proxyOptions{}
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve a wallet's verified payments and balances as plain JSON",
		Long: `Serve a wallet's verified payments and balances as plain JSON.

Every request but /healthz carries "Authorization: Bearer TOKEN". Whoever has the token can spend from the wallet.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runProxy(command) },
	}
	options.wallet.addFlags(command)
	command.Flags().StringVar(&options.listenAddress, "listen", defaultProxyListen, "the `address` to listen on; loopback without TLS")
	command.Flags().StringVar(&options.certificate.CertificatePath, "tls-certificate", "", "serve HTTPS with the chain in this PEM `file`")
	command.Flags().StringVar(&options.certificate.KeyPath, "tls-key", "", "the PEM `file` with the certificate's key")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	command.Flags().StringArrayVar(&options.readTokenPaths, "read-token-file", nil,
		"a `file` with a bearer token that can only read, created if absent; repeatable")
	command.Flags().StringVar(&options.requestLogPath, "request-log", "", "append one JSON line per request to this `file`")
	command.Flags().StringVar(&options.tokenPath, "token-file", "",
		"the `file` with the bearer token, created if absent (default: ADDRESS.proxy-token beside the wallet file)")
	addAccountsFlag(command, &options.accountsPath)
	options.webhook.addFlags(command)
	addDurationFlag(command, &options.timeout, "timeout", defaultWalletTimeout, "how long a request waits for the network")
	return command
}

func (o *proxyOptions) runProxy(command *cobra.Command) error {
	address, err := net.ResolveTCPAddr("tcp", o.listenAddress)
	if err != nil || (!address.IP.IsLoopback() && o.certificate.CertificatePath == "") {
		return fmt.Errorf("--listen is %q, expected a loopback HOST:PORT, or any with --tls-certificate", o.listenAddress)
	}
	wallet, err := o.wallet.openWalletWithin(command, o.timeout)
	if err != nil {
		return err
	}
	defer wallet.client.Close()
	if err := store.MakeDirectory(vfs.Default, wallet.stateDirectory); err != nil {
		return err
	}
	config := proxy.Config{Client: wallet.client, Account: wallet.account, Timeout: o.timeout, Metrics: prometheus.NewRegistry()}
	config.ReadAccounts = func() (bankfile.Accounts, error) { return readAccountTable(o.accountsPath) }
	if _, err := config.ReadAccounts(); err != nil {
		return err
	}
	if config.UpgradedAt, err = recordProxyUpgrade(wallet); err != nil {
		return err
	}
	tokenPath, err := o.loadTokens(command, wallet, &config)
	if err != nil {
		return err
	}
	if signer, isAgent := wallet.signer.(*sshagent.Signer); isAgent {
		config.CheckKey = signer.CheckKey
	}
	closeLog, err := o.openRequestLog(&config)
	if err != nil {
		return err
	}
	defer closeLog()
	if o.wallet.delegation == "" {
		if _, err := importProxyKeys(command, wallet); err != nil {
			return err
		}
		go func() { _ = wallet.account.SyncKeys(command.Context()) }() // After a failure, a payment tries again and reports it.
	}
	listener, url, err := o.openListener(command, address)
	if err != nil {
		return err
	}
	defer listener.Close()
	stopWebhooks, err := o.webhook.startDelivery(command, wallet, config.Metrics)
	if err != nil {
		return err
	}
	defer stopWebhooks()
	result := map[string]any{"url": url, "address": wallet.account.GetAddress(), "token_file": tokenPath}
	err = printResult(command, result, "Serving %s at %s. Try:\n\n  curl -H \"Authorization: Bearer $(cat %q)\" %[2]s/v1/balance",
		wallet.account.GetAddress(), url, tokenPath)
	if err != nil {
		return err
	}
	return serveUntilDone(command.Context(), listener, proxy.NewHandler(config))
}

// openRequestLog sets config.RequestLog if --request-log is given.
func (o *proxyOptions) openRequestLog(config *proxy.Config) (closeLog func(), _ error) {
	if o.requestLogPath == "" {
		return func() {}, nil
	}
	file, err := os.OpenFile(o.requestLogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--request-log: %w", err)
	}
	config.RequestLog = slog.New(slog.NewJSONHandler(node.NewLogWriter(file, config.Metrics), nil))
	return func() { _ = file.Close() }, nil
}

// loadTokens sets the tokens of config, and returns the path of the one that can spend.
func (o *proxyOptions) loadTokens(command *cobra.Command, wallet *openedWallet, config *proxy.Config) (tokenPath string, err error) {
	if tokenPath = o.tokenPath; tokenPath == "" {
		if tokenPath, err = filepath.Abs(o.selectDefaultTokenPath(command, wallet)); err != nil {
			return "", err
		}
	}
	if config.Token, err = loadOrCreateToken(tokenPath); err != nil {
		return "", err
	}
	for _, path := range o.readTokenPaths {
		token, err := loadOrCreateToken(path)
		if err != nil {
			return "", err
		}
		if token == config.Token {
			return "", fmt.Errorf("--read-token-file %s has the token of --token-file, which can spend", path)
		}
		config.ReadTokens = append(config.ReadTokens, token)
	}
	return tokenPath, nil
}

// selectDefaultTokenPath keeps the token out of the state directory, which users share and copy as a cache. A token that an earlier
// release has put there stays in use, because its callers read it.
func (o *proxyOptions) selectDefaultTokenPath(command *cobra.Command, wallet *openedWallet) string {
	defaultPath := filepath.Join(filepath.Dir(o.wallet.walletPath), wallet.account.GetAddress().String()+".proxy-token")
	legacyPath := filepath.Join(wallet.stateDirectory, legacyProxyTokenName)
	if _, err := os.Stat(legacyPath); err == nil {
		command.PrintErrf("The state directory holds the token. Before you share the directory, move %s to %s.\n", legacyPath, defaultPath)
		return legacyPath
	}
	return defaultPath
}

// recordProxyUpgrade returns the time at which a proxy of this release first used the state directory. One of an earlier release may
// have run until then, with any directory.
func recordProxyUpgrade(wallet *openedWallet) (time.Time, error) {
	path := filepath.Join(wallet.stateDirectory, "proxy.upgraded")
	if err := atomicfile.Create(path, nil, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return time.Time{}, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// openListener loads renewed certificates until the command ends.
func (o *proxyOptions) openListener(command *cobra.Command, address *net.TCPAddr) (listener net.Listener, url string, err error) {
	if listener, err = httpserver.ListenTCP(command.Context(), address.String()); err != nil {
		return nil, "", err
	}
	if o.certificate.CertificatePath == "" {
		return listener, "http://" + listener.Addr().String(), nil
	}
	if err := o.certificate.Load(); err != nil {
		return nil, "", errors.Join(fmt.Errorf("--tls-certificate and --tls-key: %w", err), listener.Close())
	}
	go node.RepeatUntilDone(command.Context(), httpserver.CertificateReloadInterval, func() {
		if err := o.certificate.Load(); err != nil {
			command.PrintErrln("Keeping the previous TLS certificate:", err)
		}
	})
	config := httpserver.NewTLSConfig(func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return o.certificate.GetCurrent(), nil })
	return tlsListener{listener, config}, "https://" + listener.Addr().String(), nil
}

// tlsListener is a TCP listener whose connections serveUntilDone secures with config.
type tlsListener struct {
	net.Listener
	config *tls.Config
}

// loadOrCreateSecret lets a group read the file, so that a service under another user can share it.
func loadOrCreateSecret(path, newSecret string) (string, error) {
	err := atomicfile.CheckPrivate(path, 0o640)
	if errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.Create(path, []byte(newSecret+"\n"), 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) { // Another proxy may have just created it.
		return "", err
	}
	content, err := readTextFile(path, maxProxyTokenBytes)
	return strings.TrimSpace(content), err
}

func loadOrCreateToken(path string) (string, error) {
	token, err := loadOrCreateSecret(path, rand.Text())
	if err != nil {
		return "", fmt.Errorf("token file (see --token-file): %w", err)
	}
	if len(token) < minProxyTokenBytes {
		return "", fmt.Errorf("the token in %s has %d bytes, expected at least %d", path, len(token), minProxyTokenBytes)
	}
	return token, nil
}

// serveUntilDone cancels the requests in progress when ctx ends, and waits for their responses.
func serveUntilDone(ctx context.Context, listener net.Listener, handler http.Handler) error {
	maxConnections := httpserver.ComputeConnectionLimit(maxProxyConnections)
	server := httpserver.New(handler)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	failure := make(chan error, 1)
	shared := httpserver.NewListener(listener, maxConnections)
	shared.WriteTimeout = proxyWriteTimeout
	var limited net.Listener = shared
	if secured, isTLS := listener.(tlsListener); isTLS {
		limited = tls.NewListener(limited, secured.config)
	}
	go func() { failure <- server.Serve(limited) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), proxyShutdownTimeout)
		defer cancel()
		return errors.Join(server.Shutdown(shutdownContext), server.Close())
	}
}
