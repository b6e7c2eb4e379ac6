package simulation

import (
	"context"
	"log/slog"
	"strings"
)

// logHandler traces a replica's log. An error that no disk fault explains is a violation.
type logHandler struct {
	process *process
}

func newLogger(p *process) *slog.Logger { return slog.New(logHandler{p}) }

func (l logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return !l.process.isDead && (level >= slog.LevelError || l.process.host.shard.trace != nil)
}

func (l logHandler) Handle(_ context.Context, record slog.Record) error {
	h, fields := l.process.host, []string{record.Message}
	record.Attrs(func(attribute slog.Attr) bool {
		fields = append(fields, attribute.String())
		return true
	})
	line := strings.Join(fields, " ")
	h.shard.logEvent("%s %s %s", h, record.Level, line)
	if record.Level >= slog.LevelError && !h.disk.wasFull && !h.disk.wasDamaged && !h.isByzantine() && !h.mayHoldAbandonedBranch() {
		h.shard.reportViolation(TagRuntime, "%s logs an error: %s", h, line)
	}
	return nil
}

func (l logHandler) WithAttrs([]slog.Attr) slog.Handler { return l }

func (l logHandler) WithGroup(string) slog.Handler { return l }
