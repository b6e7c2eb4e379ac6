package gateway_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/gateway"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
)

// fetchAdmin returns the body of path on the admin endpoint of node, or "" if it does not respond.
func (c *cluster) fetchAdmin(node *devnet.Node, path string) string {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, node.AdminURL()+path, nil)
	require.NoError(c.t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A truncated body fails the caller's check.
	return response.Status + "\n" + string(body)
}

func (c *cluster) waitForAdmin(node *devnet.Node, path, expectedPattern string) {
	c.t.Helper()
	pattern := regexp.MustCompile("(?s)" + expectedPattern)
	require.Eventually(c.t, func() bool { return pattern.MatchString(c.fetchAdmin(node, path)) }, testTimeout, 5*pollInterval,
		"%s of %s does not match %s", path, node.Name, expectedPattern)
}

// editConfigFiles changes the files of running nodes.
func (c *cluster) editConfigFiles(nodes []*devnet.Node, edit func(*config.Node)) {
	for _, node := range nodes {
		edited := *node.Config
		edit(&edited)
		require.NoError(c.t, configfile.EncodeFile(node.ConfigPath(), &edited))
	}
}

func TestFollowersChangeWithoutRestartAndCutOffGatewayIsNotReady(t *testing.T) {
	c := newCluster(t, func(c *cluster) { c.watchesFiles = true })
	validators := c.ListNodes(devnet.RoleValidator)[:4]
	c.startNodes(c.gateways[0])
	c.waitForAdmin(c.gateways[0], "/readyz", "^200")

	c.editConfigFiles(validators, func(settings *config.Node) { settings.Followers = nil })
	c.waitForAdmin(c.gateways[0], "/readyz", "^503.*cut_off")
	c.editConfigFiles(validators, func(settings *config.Node) { settings.RetentionDays = 30 })
	c.waitForAdmin(c.gateways[0], "/readyz", "^200")
	c.settlePayment(c.openAccount(c.gateways[0], client.Options{}))
	c.waitForAdmin(validators[0], "/status", "config_not_applied.*need a restart")

	require.NoError(t, os.WriteFile(validators[0].ConfigPath(), []byte("followers = ["), 0o600))
	c.waitForAdmin(validators[0], "/status", `config_not_applied.*config\.toml:1`)
	c.waitForAdmin(validators[0], "/readyz", "^200")
}

func TestGatewaysOfBothTiersExplainAStallAndStayReady(t *testing.T) {
	c := newCluster(t, func(c *cluster) {
		upstream, follower := c.gateways[0], c.gateways[1]
		upstream.Config.Followers = append(upstream.Config.Followers, follower.Keys.Node.PublicKey())
		follower.Config.Upstreams = []config.Peer{{NodeKey: upstream.Keys.Node.PublicKey(), Address: upstream.Config.Advertise}}
		for _, node := range c.ListNodes(devnet.RoleValidator) {
			node.Config.Followers = slices.DeleteFunc(slices.Clone(node.Config.Followers), func(key protocol.PublicKey) bool {
				return key == follower.Keys.Node.PublicKey()
			})
		}
	})
	c.startNodes(c.gateways[:2]...)
	for _, node := range c.ListNodes(devnet.RoleValidator)[:4] { // One that is still recovering would be named too.
		c.waitForAdmin(node, "/readyz", "^200")
		c.waitForAdmin(c.gateways[1], "/metrics", `nalora_member_is_voting\{member="`+node.Name+`",[^}]*} 1`)
	}
	c.stopNodes(c.ListNodes(devnet.RoleValidator)[:2]...)
	for _, node := range c.gateways[:2] {
		c.waitForStatus(node, func(status *api.GetStatusResponse) bool {
			conditions := status.GetConditions()
			return len(conditions) == 1 &&
				strings.HasSuffix(conditions[0].GetMessage(), "it lacks validator-0-0 (unreachable), validator-0-1 (unreachable)")
		})
		require.Regexp(t, "^200", c.fetchAdmin(node, "/readyz"))
	}
}

func TestEmptyValidatorOutsideTheGenesisIsNotReady(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	// To the genesis, a gateway's node key is like that of a member that joined later.
	joiner := *c.gateways[0]
	joiner.Role = devnet.RoleValidator
	c.stopNodes(c.ListNodes(devnet.RoleValidator)[:4]...)
	c.startNodes(&joiner)
	c.waitForAdmin(&joiner, "/readyz", "^503.*recovering.*no block yet.*cut_off")
}

func TestSavedSeedsReplaceConfiguredOnesAfterALostDisk(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	node, validators := c.gateways[0], c.ListNodes(devnet.RoleValidator)[:4]
	c.startNodes(node)
	seedsPath := filepath.Join(node.Config.SignerDirectory, "seeds.toml")
	require.Eventually(t, func() bool {
		seeds, _ := os.ReadFile(seedsPath) // The file appears once the gateway is ready.
		return strings.Count(string(seeds), "[[seeds]]") == len(validators)
	}, testTimeout, pollInterval)
	c.stopNodes(node)
	require.NoError(t, os.RemoveAll(node.Config.DataDirectory))
	// The validators restart without their directory caches, so they cannot dial the gateway either.
	c.stopNodes(validators...)
	for _, validator := range validators {
		validator.Config.Seeds = slices.DeleteFunc(slices.Clone(validator.Config.Seeds), func(seed config.Peer) bool {
			return seed.NodeKey == node.Keys.Node.PublicKey()
		})
		require.NoError(t, os.RemoveAll(filepath.Join(validator.Config.DataDirectory, "directory")))
	}
	node.Config.Seeds = nil
	c.startNodes(append(validators, node)...)
	c.waitForAdmin(node, "/readyz", "^200")
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestAlertsDashboardAndManualMatchTheExportedMetrics(t *testing.T) {
	c := newCluster(t, func(c *cluster) { gateway.WriteExpiredCertificate(t, &c.gateways[1].Config.Gateway) })
	c.startNodes(c.gateways[:2]...)
	c.settlePayment(c.openAccount(c.gateways[0], client.Options{}))
	_, err := connectAPI(c.gateways[0]).GetAccount(c.ctx, &api.GetAccountRequest{})
	require.Error(t, err, "a refusal creates its counter")
	c.waitForAdmin(c.gateways[1], "/readyz", "^503.*certificate_invalid")
	var metrics string
	for _, node := range []*devnet.Node{c.gateways[0], c.gateways[1], c.ListNodes(devnet.RoleValidator)[0]} {
		metrics += c.fetchAdmin(node, "/metrics")
	}

	selectorPattern := regexp.MustCompile(`\b((?:nalora|process|go)_\w+)(\{[^}]*})?`)
	matcherPattern := regexp.MustCompile(`(\w+)(=~|!=|!~|=)\\?"([^"\\]*)`)
	for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../deploy/grafana/nalora.json"} {
		selectors := selectorPattern.FindAllStringSubmatch(readFile(t, path), -1)
		require.NotEmpty(t, selectors)
		for _, selector := range selectors {
			require.Regexp(t, "(?m)^"+selector[1]+"[{ ]", metrics, "%s queries the unknown metric %s", path, selector[1])
			for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
				for value := range strings.SplitSeq(matcher[3], "|") {
					series := regexp.MustCompile("(?m)^" + selector[1] + `\{.*\b` + matcher[1] + `="` + value + `"`)
					require.True(t, series.MatchString(metrics) || matcher[1] == "instance", "%s: %s matches no series", path, selector[0])
				}
			}
		}
	}

	manual := readFile(t, "../../docs/operate/monitoring.md")
	for _, code := range health.ListCodes() {
		row := "| `" + string(code) + "` | `" + string(code.GetDefinition().Severity) + "` |"
		require.True(t, strings.Contains(manual, row), "monitoring.md lacks the row %s", row)
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile(t, "../../deploy/prometheus/alerts.yml"), -1) {
		require.True(t, strings.Contains(manual, "| `"+alert[1]+"` |"), "monitoring.md lacks the alert %s", alert[1])
		require.Contains(t, readFile(t, "../../deploy/prometheus/alerts_test.yml"), "alertname: "+alert[1]+"\n")
	}
}
