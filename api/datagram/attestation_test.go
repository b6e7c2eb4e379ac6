package datagram

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

const testHost = "gateway.test"

func generateECDSAKey(t testing.TB) crypto.Signer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

// issueCertificate returns a chain of a leaf for key and an intermediate, and the options that accept it.
func issueCertificate(t testing.TB, key crypto.Signer) (*tls.Certificate, x509.VerifyOptions) {
	certificate, options := &tls.Certificate{PrivateKey: key}, x509.VerifyOptions{DNSName: testHost, Roots: x509.NewCertPool()}
	var issuer *x509.Certificate
	var issuerKey crypto.Signer
	for depth, subjectKey := range []crypto.Signer{generateECDSAKey(t), generateECDSAKey(t), key} {
		template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true, IsCA: depth < 2}
		if template.Subject.CommonName = []string{"root", "intermediate", "leaf"}[depth]; depth == 0 {
			issuer, issuerKey = template, subjectKey
		} else if depth == 2 {
			template.DNSNames = []string{testHost}
		}
		encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, subjectKey.Public(), issuerKey)
		require.NoError(t, err)
		issuer, err = x509.ParseCertificate(encoded)
		require.NoError(t, err)
		if issuerKey = subjectKey; depth == 0 {
			options.Roots.AddCert(issuer)
		} else {
			certificate.Certificate = slices.Insert(certificate.Certificate, 0, encoded)
		}
	}
	return certificate, options
}

func attestStatements(t testing.TB, certificate *tls.Certificate, count int) (statements []Statement, replies [][]byte) {
	for index := range count {
		statements = append(statements, Statement{
			Query: Query{ID: ExchangeID{byte(index)}, Shard: 1, Epoch: 7}, Height: 9, ClosingHash: &protocol.Hash{byte(index)},
		})
	}
	require.NoError(t, AttestStatements(certificate, statements, func(_ int, packets []byte) {
		require.LessOrEqual(t, len(packets), AmplificationFactor*PacketBytes)
		replies = append(replies, bytes.Clone(packets))
	}))
	return statements, replies
}

// verifyReply passes the datagrams of reply in reverse order.
func verifyReply(query Query, options x509.VerifyOptions, reply []byte) (statement *Statement, err error) {
	verifier := StatementVerifier{Query: query, Options: options}
	for _, packet := range slices.Backward(slices.Collect(slices.Chunk(reply, PacketBytes))) {
		if statement, err = verifier.AddPacket(packet); err != nil {
			break
		}
	}
	return statement, err
}

func TestEachQueryOfAGroupGetsItsOwnStatementUnderEveryKindOfKey(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	for _, key := range []crypto.Signer{generateECDSAKey(t), rsaKey, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} {
		certificate, options := issueCertificate(t, key)
		for _, count := range []int{1, 11} {
			statements, replies := attestStatements(t, certificate, count)
			for index, expected := range statements {
				query, isQuery := ParseQuery(FormatQuery(&expected.Query))
				require.True(t, isQuery)
				statement, err := verifyReply(query, options, replies[index])
				require.NoError(t, err)
				require.Equal(t, &expected, statement)
			}
		}
	}
}

func TestAttestationCountsOnlyForItsQueryHostAndAuthority(t *testing.T) {
	certificate, options := issueCertificate(t, generateECDSAKey(t))
	_, otherOptions := issueCertificate(t, generateECDSAKey(t))
	statements, replies := attestStatements(t, certificate, 2)
	query := statements[0].Query
	for name, change := range map[string]func(*Query, *x509.VerifyOptions, []byte){
		"epoch":     func(query *Query, _ *x509.VerifyOptions, _ []byte) { query.Epoch++ },
		"shard":     func(query *Query, _ *x509.VerifyOptions, _ []byte) { query.Shard++ },
		"host":      func(_ *Query, options *x509.VerifyOptions, _ []byte) { options.DNSName = "other.test" },
		"no host":   func(_ *Query, options *x509.VerifyOptions, _ []byte) { options.DNSName = "" },
		"authority": func(_ *Query, options *x509.VerifyOptions, _ []byte) { options.Roots = otherOptions.Roots },
		"expiry": func(_ *Query, options *x509.VerifyOptions, _ []byte) {
			options.CurrentTime = time.Now().Add(2 * time.Hour)
		},
		"replay": func(query *Query, _ *x509.VerifyOptions, reply []byte) {
			query.ID[5]++
			for packet := range slices.Chunk(reply, PacketBytes) {
				copy(packet[1:], query.ID[:])
			}
		},
	} {
		query, options, reply := query, options, bytes.Clone(replies[0])
		change(&query, &options, reply)
		_, err := verifyReply(query, options, reply)
		require.ErrorIs(t, err, ErrInvalid, name)
	}
	certificate.PrivateKey = generateECDSAKey(t)
	_, replies = attestStatements(t, certificate, 2)
	_, err := verifyReply(query, options, replies[0])
	require.ErrorIs(t, err, ErrInvalid, "another key")
}

func TestNoByteOfAnAttestationCanChange(t *testing.T) {
	certificate, options := issueCertificate(t, generateECDSAKey(t))
	statements, replies := attestStatements(t, certificate, 4)
	for index := range replies[2] {
		changed := bytes.Clone(replies[2])
		changed[index] ^= 1
		if statement, _ := verifyReply(statements[2].Query, options, changed); statement != nil {
			require.Equal(t, &statements[2], statement, "byte %d", index) // X.509 ignores a few bytes.
		}
	}
}

func TestCertificatesBeyondTheAmplificationLimitCauseARejection(t *testing.T) {
	certificate, options := issueCertificate(t, generateECDSAKey(t))
	certificate.Certificate = append(certificate.Certificate, make([]byte, 3000))
	statements, replies := attestStatements(t, certificate, 1)
	_, err := verifyReply(statements[0].Query, options, replies[0])
	require.ErrorIs(t, err, ErrRejected)
}

func FuzzAttestation(f *testing.F) {
	certificate, options := issueCertificate(f, generateECDSAKey(f))
	statements, replies := attestStatements(f, certificate, 3)
	f.Add(replies[0])
	f.Add(FormatQuery(&statements[0].Query))
	f.Fuzz(func(t *testing.T, packets []byte) {
		if query, isQuery := ParseQuery(packets); isQuery {
			require.Equal(t, packets[:queryBytes], FormatQuery(&query)[:queryBytes])
		}
		if statement, _ := verifyReply(statements[0].Query, options, packets); statement != nil {
			require.Equal(t, &statements[0], statement)
		}
	})
}
