package sshagent_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client/sshagent"
	"github.com/nalora/nalora/internal/testnet/agenttest"
	"github.com/nalora/nalora/protocol"
)

var sampleKey = protocol.NewPrivateKey([32]byte{1})

// openSigner adds sampleKey to the agents at sockets.
func openSigner(t *testing.T, sockets ...string) *sshagent.Signer {
	for _, socket := range sockets {
		require.NoError(t, sshagent.AddKey(t.Context(), socket, sampleKey, "", 0))
	}
	signer, err := sshagent.NewSigner(sampleKey.PublicKey(), sockets...)
	require.NoError(t, err)
	t.Cleanup(signer.Close)
	return signer
}

// requireSignatures signs on more goroutines than there are connections.
func requireSignatures(t *testing.T, signer *sshagent.Signer) {
	var group errgroup.Group
	for index := range 50 {
		group.Go(func() error {
			message := fmt.Append(nil, "message ", index)
			signature, err := signer.Sign(t.Context(), message)
			if err == nil && signature != sampleKey.Sign(message) {
				err = fmt.Errorf("wrong signature of %q", message)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestSignerOutlastsAgentRestart(t *testing.T) {
	server := agenttest.Start(t)
	signer := openSigner(t, server.Socket)
	requireSignatures(t, signer)
	server.Stop()
	require.ErrorContains(t, signer.CheckKey(t.Context()), "SSH agent at "+server.Socket)
	agenttest.Serve(t, server.Socket, agent.NewKeyring())
	require.ErrorContains(t, signer.CheckKey(t.Context()), "lacks the key SHA256:")
	_, err := signer.Sign(t.Context(), nil)
	require.ErrorContains(t, err, "lacks the key SHA256:")
	require.NoError(t, sshagent.AddKey(t.Context(), server.Socket, sampleKey, "", 0))
	require.NoError(t, signer.CheckKey(t.Context()))
	requireSignatures(t, signer)
}

func TestSignerSkipsStoppedAgent(t *testing.T) {
	first, second := agenttest.Start(t), agenttest.Start(t)
	signer := openSigner(t, first.Socket, second.Socket)
	requireSignatures(t, signer)
	first.Stop()
	requireSignatures(t, signer)
}

// faultyAgent replaces the message with the result of alterMessage before it signs.
type faultyAgent struct {
	agent.Agent
	alterMessage func([]byte) []byte
}

func (a faultyAgent) Sign(key ssh.PublicKey, message []byte) (*ssh.Signature, error) {
	return a.Agent.Sign(key, a.alterMessage(message))
}

func TestSignerRefusesWrongSignature(t *testing.T) {
	server := agenttest.Serve(t, agenttest.NewSocketPath(t), faultyAgent{agent.NewKeyring(), func([]byte) []byte { return nil }})
	_, err := openSigner(t, server.Socket).Sign(t.Context(), []byte("message"))
	require.ErrorIs(t, err, protocol.ErrInvalidSignature)
}

func TestLateReplyMatchesNoOtherRequest(t *testing.T) {
	isReleased := make(chan struct{})
	server := agenttest.Serve(t, agenttest.NewSocketPath(t), faultyAgent{agent.NewKeyring(), func(message []byte) []byte {
		<-isReleased
		return message
	}})
	signer := openSigner(t, server.Socket)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := signer.Sign(ctx, []byte("late"))
	close(isReleased)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	requireSignatures(t, signer)
}

func TestSignerHedgesAgainstHungAgent(t *testing.T) {
	hungAgent := agenttest.Serve(t, agenttest.NewSocketPath(t), faultyAgent{agent.NewKeyring(), func(message []byte) []byte {
		<-t.Context().Done()
		return message
	}})
	signer, startTime := openSigner(t, hungAgent.Socket, agenttest.Start(t).Socket), time.Now()
	requireSignatures(t, signer)
	require.Less(t, time.Since(startTime), 30*time.Second, "a request waited for the hung agent's timeout")
}
