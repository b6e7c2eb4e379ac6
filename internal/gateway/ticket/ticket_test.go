package ticket

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

var (
	startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	session   = Session{Origin: netip.MustParseAddr("192.0.2.1"), StartedAt: protocol.NewTimestamp(startTime)}
)

func openKeyring(t *testing.T, now time.Time, path string) *Keyring {
	keyring, err := Open(now, path)
	require.NoError(t, err)
	return keyring
}

func TestTicketOpensAfterARestartAndOnlyUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	keyring := openKeyring(t, startTime, path)
	grant, next := keyring.IssueGrant(startTime, session), keyring.IssueGrant(startTime, session)
	require.NotEqual(t, grant.Keys, next.Keys)
	require.NotEqual(t, grant.Keys.Request, grant.Keys.Reply)
	require.NoError(t, atomicfile.CheckPrivate(path, 0o600))
	keyring = openKeyring(t, startTime.Add(2*RotationInterval), path)
	keys, opened, err := keyring.OpenTicket(startTime, grant.Ticket)
	require.NoError(t, err)
	require.Equal(t, []any{grant.Keys, session}, []any{keys, opened})
	for index := range grant.Ticket {
		changed := bytes.Clone(grant.Ticket)
		changed[index] ^= 1
		for _, invalid := range [][]byte{changed, grant.Ticket[:index]} {
			_, _, err = keyring.OpenTicket(startTime, invalid)
			require.ErrorIs(t, err, ErrInvalid)
		}
	}
	_, _, err = openKeyring(t, startTime, path+"-of-another-gateway").OpenTicket(startTime, grant.Ticket)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestKeyIsErasedOnceItsLastTicketHasExpired(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	keyring := openKeyring(t, startTime, path)
	secret, grant := (*keyring.keys.Load())[0].secret, keyring.IssueGrant(startTime, session)
	for age, isKept := range []bool{true, true, true, true, true, true, true, true, false} {
		now := startTime.Add(time.Duration(age)*24*time.Hour + RotationInterval - time.Second)
		require.NoError(t, keyring.Rotate(now))
		_, _, err := keyring.OpenTicket(now, grant.Ticket)
		stored, readErr := os.ReadFile(path)
		require.NoError(t, readErr)
		require.Equal(t, []bool{isKept, isKept}, []bool{err == nil, bytes.Contains(stored, secret[:])}, "day %d", age)
	}
}

func TestRenewalsEndWithTheirSession(t *testing.T) {
	now := startTime.Add(datagram.MaxSessionAge)
	keyring := openKeyring(t, now, filepath.Join(t.TempDir(), "keys"))
	require.EqualValues(t, datagram.TicketLifetime/time.Second, keyring.IssueGrant(startTime, session).LifetimeSeconds)
	grant := keyring.IssueGrant(now.Add(-time.Minute), session)
	require.EqualValues(t, 60, grant.LifetimeSeconds)
	_, _, err := keyring.OpenTicket(now.Add(-time.Second), grant.Ticket)
	require.NoError(t, err)
	_, _, err = keyring.OpenTicket(now, grant.Ticket)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestKeyringWorksWithoutItsFileAndSavesItLater(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "absent")
	path := filepath.Join(directory, "keys")
	keyring, err := Open(startTime, path)
	require.Error(t, err)
	grant := keyring.IssueGrant(startTime, session)
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, keyring.Rotate(startTime))
	_, _, err = openKeyring(t, startTime, path).OpenTicket(startTime, grant.Ticket)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	keyring, err = Open(startTime, path)
	require.ErrorContains(t, err, "damaged")
	require.NotEqual(t, datagram.Keys{}, keyring.IssueGrant(startTime, session).Keys)
}
