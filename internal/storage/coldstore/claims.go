package coldstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"path"
	"slices"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
)

// branchID is the beginning of the hash of a segment's last header. It is part of an object's name, so the branches of a fork or of a
// restart ceremony neither replace nor read each other's objects.
type branchID uint64

func newBranchID(headerHash protocol.Hash) branchID {
	return branchID(binary.BigEndian.Uint64(headerHash[:]))
}

// claim is a name that copies list.
type claim struct {
	segment
	branch    branchID
	hasBranch bool // False for a name of format version 3.
	copies    copySet
}

func (c *catalog) formatDirectory(height uint64) string {
	return fmt.Sprintf("%s%012x/", c.prefix, height>>directoryShift)
}

func (c *catalog) formatName(named claim) string {
	directory := c.formatDirectory(named.Begin)
	if !named.hasBranch {
		return directory + fmt.Sprintf(segmentNameFormat, named.Begin, named.End)
	}
	return directory + fmt.Sprintf(branchNameFormat, named.Begin, named.End, named.branch)
}

func (c *catalog) parseName(name string) (named claim, isValid bool) {
	fieldCount, _ := fmt.Sscanf(path.Base(name), branchNameFormat, &named.Begin, &named.End, &named.branch)
	named.hasBranch = fieldCount == 3
	return named, 0 < named.Begin && named.Begin < named.End && named.End-named.Begin <= maxSegmentBlocks && c.formatName(named) == name
}

// readBranch returns the claim of heights on this node's branch, without copies.
func (c *catalog) readBranch(heights segment) (claim, error) {
	hash, err := c.getChain().ReadHeaderHash(heights.End - 1)
	return claim{segment: heights, branch: newBranchID(hash), hasBranch: true}, err
}

// addClaims adds those of claims and of the unresolved ones that are on this node's branch, and drops those of another.
func (c *catalog) addClaims(claims ...claim) {
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	trusted, hashCount := c.getChain(), uint64(0)
	if trusted != nil {
		hashCount = trusted.CountHeaderHashes()
	}
	if len(claims) == 0 && (len(c.unresolved) == 0 || hashCount == c.resolvedHashCount) {
		return
	}
	claims = append(c.unresolved, claims...)
	slices.SortFunc(claims, func(left, right claim) int {
		return cmp.Or(compareSegments(left.segment, right.segment), cmp.Compare(left.branch, right.branch))
	})
	var accepted []claim
	c.unresolved, c.resolvedHashCount = nil, hashCount
	for _, claimed := range claims {
		c.listedEnd.Store(max(c.listedEnd.Load(), claimed.End))
		own, err := claim{}, damage.ErrUnavailable
		if claimed.hasBranch && trusted != nil && trusted.HasHeaderHash(claimed.End-1) {
			own, err = c.readBranch(claimed.segment)
		}
		switch last := len(c.unresolved) - 1; {
		case !claimed.hasBranch || (err == nil && own.branch == claimed.branch):
			accepted = append(accepted, claimed)
		case err == nil:
		case last >= 0 && c.unresolved[last].segment == claimed.segment && c.unresolved[last].branch == claimed.branch:
			c.unresolved[last].copies |= claimed.copies
		default:
			c.unresolved = append(c.unresolved, claimed)
		}
	}
	c.mergeClaims(accepted)
	for copyIndex := range maxCopies {
		var count uint64
		for _, claimed := range c.unresolved {
			count += uint64(claimed.copies >> copyIndex & 1)
		}
		c.unresolvedCounts[copyIndex].Store(count)
	}
}

func (c *catalog) hasUnresolvedBelow(height uint64) bool {
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	return len(c.unresolved) > 0 && c.unresolved[0].End <= height
}

// listClaimsAcross returns the names that contain height and end above tipHeight.
func (c *catalog) listClaimsAcross(height, tipHeight uint64) (claims []claim) {
	if found, _ := c.findSegment(height); found.End > tipHeight+1 {
		claims = append(claims, claim{segment: found.segment, copies: c.findListing(found.segment).version3Copies})
	}
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	for _, claimed := range c.unresolved {
		if claimed.Begin <= height && claimed.End > tipHeight+1 {
			claims = append(claims, claimed)
		}
	}
	return claims
}

// setChain tells the catalogs whose branch they hold.
func (a *Archive) setChain(trusted blockstore.Reader) {
	for _, c := range [...]*catalog{a.blocks, a.receipts} {
		if previous := c.trusted.Swap(&trusted); previous == nil || *previous != trusted {
			c.addClaims()
		}
	}
}

// getChain returns the argument of setChain, or nil.
func (c *catalog) getChain() blockstore.Reader {
	if trusted := c.trusted.Load(); trusted != nil {
		return *trusted
	}
	return nil
}
