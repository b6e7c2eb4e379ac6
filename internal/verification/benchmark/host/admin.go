package host

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

// adminClient ignores any proxy that the environment names.
var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// callAdmin sends a request to the node's admin endpoint on loopback, and returns the response's body.
func (n *nodeRunner) callAdmin(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.node.AdminURL()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %.200s", method, path, response.Status, body)
	}
	return body, err
}

// captureLoadProfile writes a CPU profile of the load period, if process is a load process of this host.
func (r *runner) captureLoadProfile(ctx context.Context, process benchmark.Process) error {
	if process.Role != benchmark.RoleLoad || !slices.Contains(r.host.Processes, process) || !r.clock.WaitUntil(ctx, 0) {
		return nil
	}
	path := filepath.Join(r.OutputDirectory, process.String()+".pprof")
	return runProfiled(path, func() { r.clock.WaitUntil(ctx, r.Scenario.Duration.Microseconds()) })
}

// runProfiled calls run, and writes this process's CPU profile during that call to path, unless path is empty.
func runProfiled(path string, run func()) error {
	if path == "" {
		run()
		return nil
	}
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return fmt.Errorf("profile for %s: %w", path, err)
	}
	run()
	pprof.StopCPUProfile()
	return os.WriteFile(path, profile.Bytes(), 0o600)
}
