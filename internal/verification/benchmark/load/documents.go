package load

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const maxPageBytes = 32 << 20

// FetchBody returns the body of a successful GET.
func (e Environment) FetchBody(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := e.directClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxPageBytes))
}

// ExtendDocuments appends the verified stake documents up to lastEpoch to documents, which holds those
// of gateway's shard by epoch and can be empty.
func (e Environment) ExtendDocuments(
	ctx context.Context, gateway client.Gateway, documents []*protocol.StakeDocument, lastEpoch uint64,
) ([]*protocol.StakeDocument, error) {
	if len(documents) == 0 {
		documents = append(documents, &e.Network.Genesis.BuildCommittee(gateway.Shard).Document)
	}
	for firstEpoch := uint64(len(documents) - 1); firstEpoch < lastEpoch; firstEpoch = uint64(len(documents) - 1) {
		path := protocol.ChainPath(e.Network.ID, gateway.Shard, protocol.ChainStrict, firstEpoch,
			min(lastEpoch, firstEpoch+protocol.ChainStrict.PageEpochs()))
		body, err := e.FetchBody(ctx, gateway.URL+path)
		var chain protocol.Chain
		if err == nil {
			err = codec.Decode(body, &chain)
		}
		if err == nil && len(chain.Steps) == 0 {
			err = fmt.Errorf("%s has no step", path)
		}
		if err != nil {
			return documents, err
		}
		for index := range chain.Steps {
			trusted := documents[len(documents)-1]
			next, _, err := (&protocol.Chain{Steps: chain.Steps[index : index+1]}).Verify(e.Network.ID,
				trusted, trusted.Epoch+1, protocol.ChainStrict)
			if err != nil {
				return documents, err
			}
			documents = append(documents, next)
		}
	}
	return documents, nil
}
