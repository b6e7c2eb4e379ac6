package web_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/web"
)

const maxModuleBytes = 1_300_000

// Each of these packages adds between 50 KB and 1 MB to the download.
func TestModuleLinksOnlyWhatAWalletNeeds(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-tags=nobankfiles,nobatches", "-deps", "./wasm")
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	packages := strings.Fields(string(output))
	require.Contains(t, packages, "github.com/nalora/nalora/client")
	for _, excluded := range []string{
		"net", "net/http", "crypto/tls", "encoding/json", "regexp", "log/slog", "connectrpc.com/connect",
		"google.golang.org/protobuf/proto", "github.com/pelletier/go-toml/v2",
	} {
		require.NotContains(t, packages, excluded)
	}
}

func TestOnlyFilesWithAHashAreCachedForEver(t *testing.T) {
	mux := http.NewServeMux()
	web.RegisterWallet(mux, &client.Network{})
	getPath := func(path string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, web.WalletPath+path, nil))
		return recorder
	}
	modulePaths, err := filepath.Glob("dist/*.xz")
	require.NoError(t, err)
	require.Len(t, modulePaths, 1)
	modulePath := filepath.ToSlash(modulePaths[0])
	require.Contains(t, getPath("").Body.String(), modulePath)
	module := getPath(modulePath)
	require.Equal(t, http.StatusOK, module.Code)
	require.LessOrEqual(t, module.Body.Len(), maxModuleBytes)
	require.Contains(t, module.Header().Get("Cache-Control"), "immutable")
	for _, path := range []string{"", "worker.js", "network.json", "dist/index.js", "dist/nalora-missing.wasm.xz"} {
		require.NotContains(t, getPath(path).Header().Get("Cache-Control"), "immutable", path)
	}
}
