//go:build external

package mobile_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// gobind succeeds for a declaration whose types it does not support, and only leaves a comment that it has skipped it.
func TestExternalGobindSkipsNothing(t *testing.T) {
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "go", "tool", "gobind", "-lang=java,objc", "-outdir", directory, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	javaPaths, err := filepath.Glob(filepath.Join(directory, "java", "mobile", "*.java"))
	require.NoError(t, err)
	var bindings string
	for _, path := range append(javaPaths, filepath.Join(directory, "src", "gobind", "Mobile.objc.h")) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(content), "// skipped", path)
		bindings += string(content)
	}
	require.Contains(t, bindings, "public native Result pay(Payment payment, DebitListener listener) throws Exception;")
	require.Contains(t, bindings, "@property (nonatomic) int64_t amount;")
}
