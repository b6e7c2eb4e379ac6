package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol/codec"
)

func newSignedRequest(reference string) *PaymentRequest {
	key := NewPrivateKey([32]byte{1})
	request := &PaymentRequest{
		Network: NetworkID{2}, Payee: NewAddress(1, key.PublicKey()), Amount: 1250, Reference: reference,
		IssuedAt: 1_800_000_000_000_000, ExpiresAt: 1_800_003_600_000_000, Salt: [8]byte{3}, Key: key.PublicKey(),
	}
	request.Signature = key.Sign(request.EncodeContent())
	return request
}

// Links outlive releases, and a changed hash would pay one again.
func TestRequestVector(t *testing.T) {
	request := newSignedRequest("order 1001")
	require.Equal(t, "nalora:jzjfcaicaaaaaaaaaaaaaaaaaaaaaaaaaaaxr25yydnuqrs7neesatxwprlarveopzu6ecikn5zgizlseaytambraadgk"+
		"fzitcaaaaagmul76lbeaabqaaaaaaaaaagozqkqpxa53vzjlfi4feeir4evvw4qiti3opljnzw7azowqo6u7qq5ugjf77c4sluwo"+
		"fe7aydba6zbsasrjbruabqsqtumgdwmxrviyprb2ewoqqeotf6edyfehq2f2c22pndgn22ru5bxxpsvvpanbeil", request.String())
	require.Equal(t, "164f756598f3ae7dbe451eff7353283abe0d32675d9759b32a8419a0ab9bbb85", request.ComputeHash().String())
	require.Equal(t, "order 1001 req:czhxkzmy6oxh3psfd37x", request.FormatPaymentReference())
}

func TestRequestLinkSurvivesCaseAndLineBreaks(t *testing.T) {
	request := newSignedRequest(strings.Repeat("x", MaxRequestReferenceBytes))
	require.Len(t, request.FormatPaymentReference(), MaxReferenceBytes)
	require.True(t, NamesRequest([]byte(request.FormatPaymentReference())))
	require.True(t, NamesRequest([]byte(newSignedRequest("").FormatPaymentReference())))
	require.False(t, NamesRequest([]byte("req:1")))
	link := request.String()
	for _, text := range []string{link, strings.ToUpper(link), " " + link[:76] + "\r\n" + link[76:] + "\n"} {
		parsed, err := ParsePaymentRequest(text)
		require.NoError(t, err)
		require.Equal(t, request, parsed)
	}
	for length := range len(link) {
		_, err := ParsePaymentRequest(link[:length])
		require.ErrorIs(t, err, ErrInvalidRequest)
	}
}

func TestEveryAlteredBitInvalidatesARequest(t *testing.T) {
	request := newSignedRequest("order 1001")
	require.NoError(t, request.Verify(request.Network, 2))
	require.True(t, request.HasAddressKey())
	require.ErrorIs(t, request.Verify(NetworkID{}, 2), ErrWrongNetwork)
	require.ErrorIs(t, request.Verify(request.Network, 1), ErrUnknownShard)
	for bit := range 8 * len(codec.Encode(request)) {
		encoded, altered := codec.Encode(request), &PaymentRequest{}
		if encoded[bit/8] ^= 1 << (bit % 8); codec.Decode(encoded, altered) == nil {
			require.ErrorIs(t, altered.Verify(request.Network, 2), ErrInvalidRequest, "bit %d", bit)
		}
	}
	for _, reference := range []string{"a\nb", "\x1b[2J", "\xff"} {
		require.ErrorIs(t, newSignedRequest(reference).Verify(request.Network, 2), ErrInvalidRequest)
	}
}
