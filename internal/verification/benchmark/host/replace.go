package host

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
)

const (
	// firstResolutionNonce lies above the nonces of a generated history, and within the first nonce window.
	firstResolutionNonce = 100_001
	operationValidity    = 12 * time.Hour
	// Nonces of a candidate's owner.
	resolutionNonce   = 1
	registrationNonce = 2
)

// replaceValidators acts as the union and the candidates' owners in every replace fault.
func (r *runner) replaceValidators(ctx context.Context) error {
	type batchKey struct {
		fault *benchmark.Fault
		shard int
	}
	batches := map[batchKey][]benchmark.Replacement{}
	for _, replacement := range r.Scenario.ListReplacements() {
		if key := (batchKey{replacement.Fault, replacement.Leaving.Shard}); !key.fault.External {
			batches[key] = append(batches[key], replacement)
		}
	}
	var group errgroup.Group
	nextNonce := uint64(firstResolutionNonce)
	for key, batch := range batches {
		unionNonce := nextNonce
		nextNonce++
		group.Go(func() error {
			if !r.clock.WaitUntil(ctx, key.fault.At.Microseconds()) {
				return nil
			}
			if err := r.submitReplacements(ctx, batch, unionNonce); err != nil {
				return fmt.Errorf("replace validators of shard %d at %s: %w", key.shard, key.fault.At, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// submitReplacements sends the union's resolution that admits the candidates of one shard and removes
// their predecessors, and then each owner's registration with its bond.
func (r *runner) submitReplacements(ctx context.Context, batch []benchmark.Replacement, unionNonce uint64) error {
	sdk, err := r.environment.NewClient(batch[0].Leaving.Shard)
	if err != nil {
		return err
	}
	defer sdk.Close()
	networkID := r.environment.Network.ID
	shard := protocol.ShardID(batch[0].Leaving.Shard)
	validUntil := protocol.NewTimestamp(time.Now().Add(operationValidity))
	getOwner := func(keys devnet.ValidatorKeys) protocol.Address {
		return protocol.NewAddress(shard, keys.Owner.PublicKey())
	}
	execute := func(name string, operation protocol.Operation, keys devnet.ValidatorKeys, nonce uint64) error {
		transaction := operation.NewContent(networkID, getOwner(keys), nonce, validUntil).Sign(keys.Owner)
		return settleTransaction(ctx, sdk, name, transaction)
	}
	resolution := protocol.ResolutionContent{Network: networkID, Shard: shard, Nonce: unionNonce, ValidUntil: validUntil}
	for _, replacement := range batch {
		keys := r.findNode(replacement.Candidate).Keys
		resolution.Admissions = append(resolution.Admissions, protocol.Admission{Owner: getOwner(keys), NodeKey: keys.Node.PublicKey()})
		resolution.Removals = append(resolution.Removals, r.findNode(replacement.Leaving).Keys.Node.PublicKey())
	}
	submission := protocol.NewResolutionOperation(r.approveResolution(resolution))
	submitterKeys := r.findNode(batch[0].Candidate).Keys
	if err := execute("the resolution", submission, submitterKeys, resolutionNonce); err != nil {
		return err
	}
	var group errgroup.Group
	for _, replacement := range batch {
		keys := r.findNode(replacement.Candidate).Keys
		proof := protocol.NewKeyProof(networkID, getOwner(keys), keys.Node, keys.Consensus)
		operation := protocol.NewRegisterOperation(proof, r.Scenario.Network.Stakes[replacement.Candidate.Index])
		group.Go(func() error {
			return execute("the registration of "+replacement.Candidate.String(), operation, keys, registrationNonce)
		})
	}
	return group.Wait()
}

func (r *runner) approveResolution(content protocol.ResolutionContent) *protocol.Resolution {
	resolution := &protocol.Resolution{ResolutionContent: content}
	for _, unionKey := range devnet.DeriveUnionKeys(r.network.Spec.Seed)[:devnet.UnionThreshold] {
		resolution.Approve(unionKey)
	}
	return resolution
}

func settleTransaction(ctx context.Context, sdk *client.Client, name string, transaction *protocol.Transaction) error {
	result, err := sdk.Execute(ctx, client.Submission{Transaction: transaction})
	if err != nil {
		return fmt.Errorf("%s is %s: %w", name, result.Status, err)
	}
	if result.Status != client.StatusSettled {
		return fmt.Errorf("%s is %s, with the receipt %+v", name, result.Status, result.Receipt)
	}
	return nil
}
