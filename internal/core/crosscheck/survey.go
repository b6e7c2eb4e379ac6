package crosscheck

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// A survey finds the nodes and archives of this shard that may hold a block above the tip. A validator of a stopped shard asks its
// followers, and before a restart ceremony also every member and candidate. Each passes the request on to its own followers.

const (
	// maxSurveyHops bounds the tiers of followers. Gateways may follow each other, so it also ends every loop.
	maxSurveyHops    = 5
	maxSurveyEntries = 1024
	// surveyLifetime is the time for which a request keeps its receiver asking, and for which a response counts.
	surveyLifetime = 5 * time.Second
)

// surveyRequest is passed on hopCount more times.
type surveyRequest struct {
	hopCount      uint8
	needsArchives bool
}

func (r *surveyRequest) code(c *codec.Codec) {
	if c.Uint8(&r.hopCount); r.hopCount > maxSurveyHops {
		c.Failf("survey request has %d hops, expected at most %d", r.hopCount, maxSurveyHops)
	}
	c.Bool(&r.needsArchives)
}

// holder is a node, or the archive that it is configured with.
type holder struct {
	id        peer.ID
	isArchive bool
}

// surveyEntry is what a node that is hopCount followers away from the sender knows about a holder.
type surveyEntry struct {
	holder
	isCovered bool // It has responded, and has shown no block above that node's tip.
	hopCount  uint8
}

type surveyEntries []surveyEntry

func (e *surveyEntries) code(c *codec.Codec) {
	codec.List(c, (*[]surveyEntry)(e), maxSurveyEntries, func(entry *surveyEntry, c *codec.Codec) {
		entry.id.Code(c)
		c.Bool(&entry.isArchive)
		c.Bool(&entry.isCovered)
		c.Uint8(&entry.hopCount)
	})
}

type surveyResponse struct {
	receivedAt    time.Time
	epoch, height uint64
	entries       surveyEntries
}

type surveyState struct {
	isForCeremony bool // See SetCeremonySurvey.
	isPolled      bool // QueryWitnesses was called since the last requests.
	sendAt        time.Time
	activeUntil   time.Time
	forwardedAt   map[surveyRequest]time.Time
	responses     map[peer.ID]surveyResponse
}

func (s *surveyState) isActive(now time.Time) bool { return now.Before(s.activeUntil) }

// SetCeremonySurvey starts or ends the requests to all nodes and archives of the shard. It is cheap to repeat.
func (c *Checker) SetCeremonySurvey(isEnabled bool) { c.survey.isForCeremony = isEnabled }

func (c *Checker) isOwnMember(id peer.ID) bool {
	return slices.Contains(c.config.Chain.GetCommitted().Committee.Directory.NodeKeys, id)
}

// isBehindUpstreams reports whether id is a follower without a configured address. It may connect only to other gateways.
func (c *Checker) isBehindUpstreams(id peer.ID) bool {
	directory := c.config.Directory
	return slices.Contains(directory.ListFollowers(), id) && !directory.IsSeed(id) && !c.isOwnMember(id) && !directory.IsCandidate(id)
}

// listSurveyedPeers returns the nodes that a validator asks itself.
func (c *Checker) listSurveyedPeers() []peer.ID {
	if !c.survey.isForCeremony {
		return c.config.Directory.ListFollowers()
	}
	committed := c.config.Chain.GetCommitted()
	peers := slices.Concat(committed.Committee.Directory.NodeKeys, committed.Registry.ListCandidates(), c.config.Directory.ListFollowers())
	return slices.DeleteFunc(peers, func(id peer.ID) bool { return id == c.config.Self })
}

func (c *Checker) tickSurvey(now time.Time) time.Time {
	s := &c.survey
	if (!s.isForCeremony && !s.isPolled) || c.evidence != nil {
		return time.Time{}
	}
	if !now.Before(s.sendAt) {
		s.isPolled, s.sendAt = false, now.Add(2*retry.MinTimeout)
		c.sendSurveyRequests(now, c.listSurveyedPeers(), surveyRequest{hopCount: maxSurveyHops, needsArchives: s.isForCeremony})
	}
	return s.sendAt
}

func (c *Checker) sendSurveyRequests(now time.Time, recipients []peer.ID, survey surveyRequest) {
	c.survey.activeUntil = now.Add(surveyLifetime)
	if survey.needsArchives {
		c.startArchiveCheck(now)
	}
	request := c.buildRequest()
	request.survey = &survey
	if record := cmp.Or(c.ownOrder, c.findNewestOwnOrder(func(*orderRecord) bool { return true })); record != nil {
		request.order = record.Order // Every tier needs it before the shard continues. See MayBeAbandoned.
	}
	for _, id := range recipients {
		c.sendMessage(id, request)
	}
}

// serveSurvey passes request on, and returns the entries of the response. A follower cannot start a survey on a member.
func (c *Checker) serveSurvey(now time.Time, requester peer.ID, request surveyRequest) *surveyEntries {
	if c.isOwnMember(c.config.Self) && !c.isOwnMember(requester) {
		return nil
	}
	followers := c.config.Directory.ListFollowers()
	if request.hopCount > 0 && now.Sub(c.survey.forwardedAt[request]) >= retry.MinTimeout {
		c.survey.forwardedAt[request] = now
		c.sendSurveyRequests(now, followers, surveyRequest{hopCount: request.hopCount - 1, needsArchives: request.needsArchives})
	}
	entries := slices.DeleteFunc(c.listSurveyEntries(now, followers, request.needsArchives), func(entry surveyEntry) bool {
		return entry.hopCount >= maxSurveyHops
	})
	if len(entries) > maxSurveyEntries {
		entries = slices.DeleteFunc(entries, func(entry surveyEntry) bool { return entry.isCovered })
	}
	return new(entries[:min(len(entries), maxSurveyEntries)])
}

func (c *Checker) recordSurveyResponse(now time.Time, from peer.ID, response *message) {
	recorded := surveyResponse{receivedAt: now, epoch: response.epoch, entries: *response.surveyEntries}
	if response.header != nil {
		recorded.height = response.header.Header.Height
	}
	c.survey.responses[from] = recorded
}

func (e surveyEntries) countAbsentNodes() (count int) {
	for _, entry := range e {
		if !entry.isCovered && !entry.isArchive {
			count++
		}
	}
	return count
}

// listSurveyEntries is mergeSurveyResponses with no more absent nodes than an order can name. Beyond that, the peer that reports
// the most counts as absent instead of them. A member only passes its followers' reports on, so it comes last.
func (c *Checker) listSurveyEntries(now time.Time, peers []peer.ID, needsArchives bool) surveyEntries {
	responses := maps.Clone(c.survey.responses)
	getRank := func(id peer.ID) int {
		count := responses[id].entries.countAbsentNodes()
		if count > 0 && !c.isOwnMember(id) {
			return count + maxSurveyEntries
		}
		return count
	}
	for {
		entries := c.mergeSurveyResponses(now, peers, responses, needsArchives)
		if entries.countAbsentNodes() <= ceremony.MaxLostNodes {
			return entries
		}
		largest := slices.MaxFunc(peers, func(first, second peer.ID) int { return cmp.Compare(getRank(first), getRank(second)) })
		if getRank(largest) == 0 {
			return entries
		}
		delete(responses, largest)
	}
}

// mergeSurveyResponses returns an entry for each of peers and for each holder that they report, nearest first. Only its own response
// covers one of peers, unless it isBehindUpstreams. A member must also have reached the tip, because it cannot use its mirrored
// blocks before.
func (c *Checker) mergeSurveyResponses(
	now time.Time, peers []peer.ID, responses map[peer.ID]surveyResponse, needsArchives bool,
) surveyEntries {
	height, entries := c.config.Chain.GetCommitted().Header.Height, map[holder]surveyEntry{}
	addEntry := func(added surveyEntry) {
		known, isKnown := entries[added.holder]
		if isKnown && added.hopCount > 0 {
			added.isCovered = known.isCovered || (added.isCovered && known.hopCount > 0)
			added.hopCount = min(added.hopCount, known.hopCount)
		}
		if needsArchives || !added.isArchive {
			entries[added.holder] = added
		}
	}
	for id, shownHeight := range c.unknownPeers.heights {
		addEntry(surveyEntry{holder: holder{id: id}, isCovered: shownHeight <= height})
	}
	var silentFollowers []peer.ID
	for _, id := range peers {
		response := responses[id]
		if now.Sub(response.receivedAt) > surveyLifetime || response.epoch != c.getDocument().Epoch {
			if c.isBehindUpstreams(id) {
				silentFollowers = append(silentFollowers, id)
			} else {
				addEntry(surveyEntry{holder: holder{id: id}})
			}
			continue
		}
		isCovered := response.height == height || (response.height < height && !c.isOwnMember(id))
		addEntry(surveyEntry{holder: holder{id: id}, isCovered: isCovered})
		for _, entry := range response.entries {
			entry.hopCount = min(entry.hopCount, maxSurveyHops) + 1
			addEntry(entry)
		}
	}
	for _, id := range silentFollowers {
		if !entries[holder{id: id}].isCovered {
			addEntry(surveyEntry{holder: holder{id: id}})
		}
	}
	addEntry(surveyEntry{holder: holder{id: c.config.Self}, isCovered: true})
	if c.config.Chain.GetArchive() != nil {
		addEntry(surveyEntry{holder: holder{id: c.config.Self, isArchive: true}, isCovered: c.archive.isCovered(height)})
	}
	return slices.SortedFunc(maps.Values(entries), func(first, second surveyEntry) int {
		archiveOrder := -1
		if first.isArchive {
			archiveOrder = 1
		}
		return cmp.Or(cmp.Compare(first.hopCount, second.hopCount), bytes.Compare(first.id[:], second.id[:]), archiveOrder)
	})
}

// ListAbsentHolders returns the nodes that have not responded to the survey or hold a block above the tip, and the nodes whose
// archive cannot be listed or lists such a block.
func (c *Checker) ListAbsentHolders(now time.Time) (nodes, archiveNodes []peer.ID) {
	for _, entry := range c.listSurveyEntries(now, c.listSurveyedPeers(), c.survey.isForCeremony) {
		switch {
		case entry.isCovered:
		case entry.isArchive:
			archiveNodes = append(archiveNodes, entry.id)
		default:
			nodes = append(nodes, entry.id)
		}
	}
	return nodes, archiveNodes
}

// hasAbsentTier reports whether a follower has not yet responded to the survey, or reports a node that may be ahead of it.
func (c *Checker) hasAbsentTier(now time.Time) bool {
	entries := c.listSurveyEntries(now, c.config.Directory.ListFollowers(), false)
	return slices.ContainsFunc(entries, func(entry surveyEntry) bool { return !entry.isCovered })
}
