package datagramserver

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net/netip"
	"sync"
	"time"

	"github.com/nalora/nalora/api/datagram"
)

// tokenPeriod is the least time for which an address token is valid. It exceeds the time between a client's requests.
const tokenPeriod = datagram.MaxSilence

// path is where the replies of an exchange go.
type path struct {
	socket *socket
	remote netip.AddrPort
	local  netip.Addr // The address that the client has used, which a NAT expects as the source. It is zero if it is unknown.
}

// tokenSigner computes address tokens, so that the validation of an address needs no state.
type tokenSigner struct{ macs sync.Pool }

func newTokenSigner() *tokenSigner {
	secret := make([]byte, sha256.Size)
	rand.Read(secret)
	return &tokenSigner{sync.Pool{New: func() any { return hmac.New(sha256.New, secret) }}}
}

func (t *tokenSigner) computeToken(now time.Time, id *datagram.ExchangeID, remote netip.AddrPort) datagram.AddressToken {
	mac := t.macs.Get().(hash.Hash)
	defer t.macs.Put(mac)
	address := remote.Addr().As16()
	input := append(append(make([]byte, 0, 2*sha256.Size), id[:]...), address[:]...)
	input = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(input, remote.Port()), uint32(now.UnixNano()/int64(tokenPeriod)))
	mac.Reset()
	mac.Write(input)
	return datagram.AddressToken(mac.Sum(input[:0]))
}

func (t *tokenSigner) checkToken(now time.Time, id *datagram.ExchangeID, remote netip.AddrPort, token datagram.AddressToken) bool {
	isTokenOf := func(issuedAt time.Time) bool {
		expected := t.computeToken(issuedAt, id, remote)
		return hmac.Equal(token[:], expected[:])
	}
	return token != datagram.AddressToken{} && (isTokenOf(now) || isTokenOf(now.Add(-tokenPeriod)))
}
