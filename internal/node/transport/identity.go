package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/protocol"
)

var (
	// ErrWrongPeer means that an address is served by another node key than the one dialed.
	ErrWrongPeer = errors.New("wrong node key")
	// ErrIncompatiblePeer means that two nodes share no ALPN protocol.
	ErrIncompatiblePeer = errors.New("the peer has another network ID or peer protocol version than this node")
)

// identity is what a certificate says about its holder. TLS proves only the key; shard and region are
// claims that affect nothing but injected faults and delays.
type identity struct {
	id       peer.ID
	instance peer.InstanceID
	shard    protocol.ShardID
	region   latency.Region
}

func generateInstanceID() peer.InstanceID {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return peer.InstanceID(binary.BigEndian.Uint64(random[:]) | 1)
}

func createCertificate(config *Config, instanceID peer.InstanceID) (tls.Certificate, error) {
	seed := config.Key.Seed()
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{Subject: pkix.Name{
		SerialNumber:       strconv.FormatUint(uint64(instanceID), 10),
		OrganizationalUnit: []string{strconv.Itoa(int(config.Shard))},
		Locality:           []string{config.Region.String()},
	}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}

func parseIdentity(certificate *x509.Certificate) (identity, error) {
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	subject := certificate.Subject
	if !isEd25519 || len(subject.OrganizationalUnit) != 1 || len(subject.Locality) != 1 {
		return identity{}, errors.New("certificate lacks an Ed25519 key, a shard or a region")
	}
	shard, err := strconv.ParseUint(subject.OrganizationalUnit[0], 10, 16)
	if err != nil {
		return identity{}, fmt.Errorf("shard in certificate: %w", err)
	}
	instanceID, err := strconv.ParseUint(subject.SerialNumber, 10, 64)
	if err != nil {
		return identity{}, fmt.Errorf("instance ID in certificate: %w", err)
	}
	region, err := latency.ParseRegion(subject.Locality[0])
	return identity{id: peer.ID(key), instance: peer.InstanceID(instanceID), shard: protocol.ShardID(shard), region: region}, err
}

func newTLSConfig(certificate tls.Certificate, protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		NextProtos:   protocols,
		ClientAuth:   tls.RequireAnyClientCert,
		// There is no certificate authority: the handshake proves possession of the key, and the caller of
		// authenticatePeer compares that key with the expected one.
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// authenticatePeer returns the identity and the class that a completed handshake established.
func authenticatePeer(state *tls.ConnectionState, protocols []string) (identity, class, error) {
	index := slices.Index(protocols, state.NegotiatedProtocol)
	if index < 0 {
		return identity{}, 0, fmt.Errorf("%w: peer negotiated protocol %q, expected one of %q",
			protocol.ErrWrongNetwork, state.NegotiatedProtocol, protocols)
	}
	remote, err := parseIdentity(state.PeerCertificates[0])
	return remote, class(index % int(classCount)), err
}
