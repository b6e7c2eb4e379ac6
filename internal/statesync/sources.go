package statesync

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
)

// sources selects peers in rotation.
type sources struct {
	list      func() []peer.ID
	cursor    uint32
	penalties []penalty // Oldest first.
}

type penalty struct {
	id    peer.ID
	until time.Time
}

func (s *sources) addPenalty(now time.Time, id peer.ID, cause error) {
	duration := invalidDataPenalty
	if errors.Is(cause, errTimeout) || errors.Is(cause, errBusy) || errors.Is(cause, errRefused) {
		duration = silencePenalty
	}
	s.penalties = slices.DeleteFunc(s.penalties, func(entry penalty) bool { return entry.id == id || !now.Before(entry.until) })
	s.penalties = append(s.penalties[max(0, len(s.penalties)-maxPenalties+1):], penalty{id, now.Add(duration)})
}

func (s *sources) hasPenalty(now time.Time, id peer.ID) bool {
	return slices.ContainsFunc(s.penalties, func(entry penalty) bool { return entry.id == id && now.Before(entry.until) })
}

// selectNext returns the next source without a penalty, or the next one if all have one.
func (s *sources) selectNext(now time.Time) (id peer.ID, isFound bool) {
	ids := s.list()
	for attempt := 0; len(ids) > 0 && attempt <= len(ids); attempt++ {
		s.cursor++
		id = ids[s.cursor%uint32(len(ids))]
		if !s.hasPenalty(now, id) {
			break
		}
	}
	return id, len(ids) > 0
}
