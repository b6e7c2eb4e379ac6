package cli

import (
	"io"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const (
	terminalProgressInterval = 250 * time.Millisecond
	logProgressInterval      = 2 * time.Second
)

// lineWriter turns each redraw of a progress bar into a line, for a log file or a pipe.
type lineWriter struct{ output io.Writer }

func (w lineWriter) Write(redraw []byte) (int, error) {
	line := strings.TrimSpace(string(redraw))
	if line == "" {
		return len(redraw), nil
	}
	_, err := io.WriteString(w.output, line+"\n")
	return len(redraw), err
}

// newProgressBar returns a bar on standard error that is invisible under --json. Callers ignore its
// errors, because a closed terminal must not end their work.
func newProgressBar(command *cobra.Command, total int, description string) *progressbar.ProgressBar {
	output, interval := command.ErrOrStderr(), terminalProgressInterval
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		output, interval = lineWriter{output}, logProgressInterval
	}
	return progressbar.NewOptions(max(1, total), progressbar.OptionSetWriter(output),
		progressbar.OptionThrottle(interval), progressbar.OptionShowCount(),
		progressbar.OptionSetDescription(description), progressbar.OptionClearOnFinish(), progressbar.OptionSetVisibility(!isJSON(command)))
}
