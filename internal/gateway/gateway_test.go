package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/gateway/pool"
	"github.com/nalora/nalora/internal/node/commitlog"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestSecondTierSettlesWithoutValidatorsKnowingItAndFailsOver(t *testing.T) {
	c := newCluster(t, func(c *cluster) {
		follower := c.gateways[2]
		followerKey := follower.Keys.Node.PublicKey()
		for _, node := range c.Nodes {
			node.Config.Followers = slices.DeleteFunc(slices.Clone(node.Config.Followers), func(key protocol.PublicKey) bool {
				return key == followerKey
			})
		}
		follower.Config.Seeds = nil
		for _, upstream := range c.gateways[:2] {
			upstream.Config.Followers = []protocol.PublicKey{followerKey}
			follower.Config.Upstreams = append(follower.Config.Upstreams, config.Peer{
				NodeKey: upstream.Keys.Node.PublicKey(),
				Address: upstream.Config.Advertise,
			})
		}
	})
	c.startNodes(c.gateways[0], c.gateways[2])
	account := c.openAccount(c.gateways[2], client.Options{})
	c.settlePayment(account)
	c.startNodes(c.gateways[1])
	c.stopNodes(c.gateways[0])
	c.settlePayment(account)
}

func TestGatewayThatReachesNoLeaderReportsPendingAndAnotherSettles(t *testing.T) {
	c := newCluster(t, func(c *cluster) {
		cutKey := c.gateways[0].Keys.Node.PublicKey()
		// With equal stakes, the first two of the four validators lead. They would fetch a batch that both others list.
		for _, node := range c.ListNodes(devnet.RoleValidator)[:3] {
			node.Config.Followers = slices.DeleteFunc(slices.Clone(node.Config.Followers), func(key protocol.PublicKey) bool {
				return key == cutKey
			})
		}
	})
	c.startNodes(c.gateways[:2]...)
	_, recipient := c.Spec.DeriveAccount(2)
	payment := client.Payment{Recipient: recipient, Amount: 5, Nonce: 1}
	transaction, err := c.openAccount(c.gateways[0], client.Options{}).SignPayment(c.ctx, payment)
	require.NoError(t, err)
	request := &api.SubmitOneRequest{Transaction: transaction.Bytes()}
	_, err = connectAPI(c.gateways[0]).SubmitOne(c.ctx, request)
	require.Equal(t, api.RefusalCode_REFUSAL_CODE_PENDING, api.FindRefusal(err).GetCode())
	require.ErrorContains(t, err, pool.ErrUndelivered.Error())

	c.waitForStatus(c.gateways[1], func(*api.GetStatusResponse) bool { return true })
	response, err := connectAPI(c.gateways[1]).SubmitOne(c.ctx, request)
	require.NoError(t, err)
	require.EqualValues(t, client.StatusSettled, response.GetResult())
}

func TestResultsSurviveARestartAnEmptyDiskAndDamage(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	node := c.gateways[0]
	c.startNodes(node)
	account := c.openAccount(node, client.Options{})
	first := c.settlePayment(account)
	storePath := filepath.Join(node.Config.DataDirectory, "archive")
	for name, changeDisk := range map[string]func(){
		"current": func() {},
		"empty":   func() { require.NoError(t, os.RemoveAll(node.Config.DataDirectory)) },
		"damaged": func() {
			paths, err := filepath.Glob(filepath.Join(storePath, "receipts", "*"))
			require.NoError(t, err)
			content, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			content[20] ^= 1
			require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		},
	} {
		c.stopNodes(node)
		changeDisk()
		c.startNodes(node)
		c.waitForStatus(node, (*api.GetStatusResponse).GetHistoryComplete)
		c.settlePayment(account)
		found, err := account.LookUpNonce(c.ctx, first.Nonce)
		require.NoError(t, err, name)
		require.Equal(t, first.Receipt, found.Receipt, name)
	}
}

func TestGatewayThatJoinsBySnapshotRestoresTheReceiptsBeforeIt(t *testing.T) {
	const paymentCount = 12
	commitLogPath := filepath.Join(t.TempDir(), "commits")
	c := newCluster(t, func(c *cluster) {
		c.overrides.MaxCatchUpBytes, c.gateways[1].Config.Testing.CommitLog = 32<<10, commitLogPath
	})
	c.startNodes(c.gateways[0])
	account := c.openAccount(c.gateways[0], client.Options{})
	var expected []protocol.Receipt
	for range paymentCount {
		expected = append(expected, *c.settlePayment(account).Receipt)
	}
	c.startNodes(c.gateways[1])
	c.waitForStatus(c.gateways[1], (*api.GetStatusResponse).GetHistoryComplete)
	var actual []protocol.Receipt
	_, err := c.openAccount(c.gateways[1], client.Options{}).ReadStatement(c.ctx, client.Period{}, func(receipt *protocol.Receipt) error {
		actual = append(actual, *receipt)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	c.stopNodes(c.gateways[1])
	commits, err := commitlog.ReadFile(commitLogPath)
	require.NoError(t, err)
	require.True(t, len(commits) == 0 || commits[0].Height > 1, "the gateway skipped the first blocks")
}

func TestGatewayThatStartsDuringAStallServesAnExplicitStaleResult(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	c.startNodes(c.gateways[0])
	c.settlePayment(c.openAccount(c.gateways[0], client.Options{}))
	c.waitForAllVotes(c.gateways[0])
	stopped := c.ListNodes(devnet.RoleValidator)[:2]
	c.stopNodes(stopped...)
	c.startNodes(c.gateways[1])
	c.waitForStatus(c.gateways[1], func(status *api.GetStatusResponse) bool {
		conditions := status.GetConditions()
		return 2*status.GetOnlineStake() == status.GetTotalStake() && len(conditions) == 1 && conditions[0].GetCode() == "quorum_lost"
	})
	_, err := c.openAccount(c.gateways[1], client.Options{MaxHeaderAge: time.Second}).GetBalance(c.ctx)
	require.ErrorAs(t, err, new(*lightclient.StaleError))
	c.startNodes(stopped...)
	c.settlePayment(c.openAccount(c.gateways[0], client.Options{}))
}

// writeCertificate writes the loopback certificate of package httptest, and returns a pool that trusts it.
func writeCertificate(t *testing.T, settings *config.Gateway) *x509.CertPool {
	server := httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	settings.TLSCertificate = filepath.Join(t.TempDir(), "certificate.pem")
	settings.TLSKey = filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t,
		os.WriteFile(settings.TLSCertificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(settings.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return roots
}

func TestPublicGatewayServesTLSToBrowsersAndLimitsTheRate(t *testing.T) {
	var roots *x509.CertPool
	c := newCluster(t, func(c *cluster) {
		settings := &c.gateways[0].Config.Gateway
		roots = writeCertificate(t, settings)
		settings.ClientRequestsPerSecond, settings.UnlimitedNetworks = 5, []netip.Prefix{}
	})
	c.startNodes(c.gateways[0])
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}
	url := strings.Replace(c.gateways[0].APIURL(), "http:", "https:", 1)
	var err error
	getStatus := func() error {
		_, err = api.NewGatewayServiceClient(httpClient, url, connect.WithGRPC()).GetStatus(c.ctx, &api.GetStatusRequest{})
		return err
	}
	require.Eventually(t, func() bool { return getStatus() == nil }, testTimeout, pollInterval)
	for getStatus() == nil {
	}
	require.Equal(t, api.RefusalCode_REFUSAL_CODE_RATE_LIMITED, api.FindRefusal(err).GetCode())

	preflight, err := http.NewRequestWithContext(c.ctx, http.MethodOptions, url+api.GatewayServiceSubmitProcedure, nil)
	require.NoError(t, err)
	response, err := httpClient.Do(preflight)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, []string{"*", "*"}, []string{
		response.Header.Get("Access-Control-Allow-Origin"), response.Header.Get("Access-Control-Allow-Headers"),
	})
}

func TestRunningGatewayReloadsItsCertificateFiles(t *testing.T) {
	c := newCluster(t, func(c *cluster) { writeCertificate(t, &c.gateways[0].Config.Gateway) })
	c.startNodes(c.gateways[0])
	c.waitForAdmin(c.gateways[0], "/readyz", "^200")
	require.NoError(t, os.Remove(c.gateways[0].Config.Gateway.TLSKey))
	c.waitForAdmin(c.gateways[0], "/status", "certificate_unreadable")
}
