package falsify

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// documentQuery is a request for a chain, or with only lastEpoch for the hash of that epoch's closing header.
type documentQuery struct {
	chainMode             protocol.ChainMode
	firstEpoch, lastEpoch uint64
}

// newDocumentHandler responds with what falsify returns, or if that is nil with the truth from relay.
func (p *Proxy) newDocumentHandler(
	relay http.Handler, falsify func(context.Context, benchmark.FalsifyMode, documentQuery) []byte,
) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		mode, query := p.chooseMode(ctx), documentQuery{chainMode: protocol.ChainMode(request.PathValue("mode"))}
		query.firstEpoch, _ = strconv.ParseUint(request.PathValue("first"), 10, 64) // A malformed number reads as 0.
		query.lastEpoch, _ = strconv.ParseUint(request.PathValue("last"), 10, 64)
		var body []byte
		switch {
		case mode == truthful || request.PathValue("shard") != strconv.Itoa(int(p.Gateway.Shard)):
		case mode == benchmark.FalsifyWithheld:
			_ = p.withholdResponse(ctx)
			return
		case mode == benchmark.FalsifyStale:
			p.countFalsified(mode)
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, protocol.FormatOpenEpoch(p.Network.ID, p.Gateway.Shard, query.lastEpoch))
			return
		default:
			body = falsify(ctx, mode, query)
		}
		if body == nil {
			relay.ServeHTTP(writer, request)
			return
		}
		p.countFalsified(mode)
		_, _ = writer.Write(body)
	}
}

// fetchPath returns the gateway's true response, or nil.
func (p *Proxy) fetchPath(ctx context.Context, path string) []byte {
	body, _ := p.FetchBody(ctx, p.Gateway.URL+path)
	return body
}

func flipMiddleBit(body []byte) []byte {
	if len(body) > 0 {
		body[len(body)/2] ^= 1
	}
	return body
}

func (p *Proxy) falsifyChain(ctx context.Context, mode benchmark.FalsifyMode, query documentQuery) []byte {
	fetchChain := func(lastEpoch uint64) []byte {
		return p.fetchPath(ctx, protocol.ChainPath(p.Network.ID, p.Gateway.Shard, query.chainMode, query.firstEpoch, lastEpoch))
	}
	switch mode {
	case benchmark.FalsifyAltered:
		return flipMiddleBit(fetchChain(query.lastEpoch))
	case benchmark.FalsifyWrongQuestion:
		return fetchChain(query.lastEpoch - 1)
	}
	fork := p.forger.getFork(ctx, mode, query.lastEpoch)
	if fork == nil || query.firstEpoch > fork.firstEpoch {
		return nil
	}
	var chain protocol.Chain
	if query.firstEpoch < fork.firstEpoch && codec.Decode(fetchChain(fork.firstEpoch), &chain) != nil {
		return nil
	}
	chain.Steps = append(chain.Steps, fork.steps...)
	return codec.Encode(&chain)
}

func (p *Proxy) falsifyClosingHash(ctx context.Context, mode benchmark.FalsifyMode, query documentQuery) []byte {
	switch mode {
	case benchmark.FalsifyAltered:
		return flipMiddleBit(p.fetchPath(ctx, protocol.ClosingHashPath(p.Network.ID, p.Gateway.Shard, query.lastEpoch)))
	case benchmark.FalsifyWrongQuestion:
		return p.fetchPath(ctx, protocol.ClosingHashPath(p.Network.ID, p.Gateway.Shard, query.lastEpoch-1))
	}
	fork := p.forger.getFork(ctx, mode, query.lastEpoch+1)
	if fork == nil {
		return nil
	}
	return fork.steps[len(fork.steps)-1].Closing.Certificate.Vote.HeaderHash[:]
}
