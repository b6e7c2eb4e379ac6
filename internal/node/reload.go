package node

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/config"
)

const configPollInterval = time.Second

// RepeatUntilDone calls task once per interval until ctx ends.
func RepeatUntilDone(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			task()
		}
	}
}

// watchConfig applies changes of followers and seeds in the configuration file until ctx ends. A change must survive
// two polls, because a file that an editor is writing can be valid and incomplete.
func (n *Node) watchConfig(ctx context.Context) {
	if n.Config.Path == "" {
		return
	}
	applied, previous := n.Config, n.Config
	RepeatUntilDone(ctx, configPollInterval, func() {
		loaded, err := config.Load(n.Config.Path)
		isStable := reflect.DeepEqual(loaded, previous)
		if previous = loaded; !isStable {
			return
		}
		if err != nil {
			n.configErr.Store(&err)
			return
		}
		if !slices.Equal(loaded.Followers, applied.Followers) || !slices.Equal(loaded.Seeds, applied.Seeds) {
			applied = loaded
			seeds := n.listSeeds(loaded)
			n.Loop.Post(func(time.Time) { n.role.Directory.SetConfiguredPeers(loaded.Followers, seeds) })
			n.Logger.Info("configuration reloaded", "follower_count", len(loaded.Followers), "seed_count", len(loaded.Seeds))
		}
		running := *n.Config
		if running.Followers, running.Seeds = loaded.Followers, loaded.Seeds; reflect.DeepEqual(&running, loaded) {
			n.configErr.Store(nil)
		} else {
			n.configErr.Store(new(fmt.Errorf("%s has changes that need a restart", n.Config.Path)))
		}
	})
}
