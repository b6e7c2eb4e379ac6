package falsify

import (
	"context"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (p *Proxy) serveSubmit(ctx context.Context, request *api.SubmitRequest, output *connect.ServerStream[api.SubmitResponse]) error {
	getResults := func(response *api.SubmitResponse) *[]*api.ProvenReceipts { return &response.Results }
	return relayReceipts(ctx, p, p.upstream.Submit, request, output, getResults)
}

func (p *Proxy) serveCredits(
	ctx context.Context, request *api.WatchCreditsRequest, output *connect.ServerStream[api.WatchCreditsResponse],
) error {
	getResults := func(response *api.WatchCreditsResponse) *[]*api.ProvenReceipts { return &response.Results }
	return relayReceipts(ctx, p, p.upstream.WatchCredits, request, output, getResults)
}

// relayReceipts relays a stream of results, and falsifies each message by the mode at that time.
func relayReceipts[Request, Response any](
	ctx context.Context, p *Proxy, openStream func(context.Context, *Request) (*connect.ServerStreamForClient[Response], error),
	request *Request, output *connect.ServerStream[Response], getResults func(*Response) *[]*api.ProvenReceipts,
) error {
	input, err := openStream(ctx, request)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	hasWithheld := false
	for input.Receive() {
		hasWithheld = p.falsifyResults(ctx, getResults(input.Msg())) || hasWithheld
		if err := output.Send(input.Msg()); err != nil {
			return err
		}
	}
	if hasWithheld {
		return p.withholdResponse(ctx)
	}
	return input.Err()
}

// serveExchange is relayReceipts for a stream of requests.
func (p *Proxy) serveExchange(ctx context.Context, output *connect.BidiStream[api.ExchangeRequest, api.SubmitResponse]) error {
	input, err := p.upstream.Exchange(ctx)
	if err != nil {
		return err
	}
	go func() {
		for request, err := output.Receive(); err == nil && input.Send(request) == nil; {
			request, err = output.Receive()
		}
		_ = input.CloseRequest()
	}()
	defer func() { _, _ = input.CloseRequest(), input.CloseResponse() }()
	for {
		response, err := input.Receive()
		if err != nil {
			return err
		}
		if p.falsifyResults(ctx, &response.Results) {
			p.countFalsified(benchmark.FalsifyWithheld)
		}
		if err := output.Send(response); err != nil {
			return err
		}
	}
}

// falsifyResults changes the results of one message by the current mode, and reports whether it has removed them.
func (p *Proxy) falsifyResults(ctx context.Context, results *[]*api.ProvenReceipts) (hasWithheld bool) {
	mode := p.chooseMode(ctx)
	if len(*results) > 0 && (mode == benchmark.FalsifyWithheld || mode == benchmark.FalsifyStale) {
		*results, hasWithheld = nil, true // The message becomes a heartbeat, as from a gateway that is behind.
	}
	for _, result := range *results {
		if mode != truthful && p.falsifyReceipts(ctx, mode, result) {
			p.countFalsified(mode)
		}
	}
	return hasWithheld
}

// newSingleHandler relays a request of the package single, and falsifies each message by the mode at that time.
func (p *Proxy) newSingleHandler(truthfulRelay *httputil.ReverseProxy) http.Handler {
	relay := *truthfulRelay
	relay.ModifyResponse = func(response *http.Response) error {
		input := response.Body
		reader, writer := io.Pipe()
		response.Body, response.ContentLength = reader, -1
		response.Header.Del("Content-Length")
		go func() {
			defer func() { _ = input.Close() }()
			writer.CloseWithError(p.relayMessages(response.Request.Context(), input, writer))
		}()
		return nil
	}
	return &relay
}

func (p *Proxy) relayMessages(ctx context.Context, input io.Reader, output io.Writer) error {
	for {
		message, err := single.ReadMessage(input)
		if err != nil {
			return err
		}
		switch mode, result := p.chooseMode(ctx), (&api.ProvenReceipts{ReceiptProof: message.Receipt}); {
		case len(message.Receipt) == 0 || mode == truthful:
		case mode == benchmark.FalsifyWithheld || mode == benchmark.FalsifyStale:
			return p.withholdResponse(ctx)
		case p.falsifyReceipts(ctx, mode, result):
			message.Receipt = result.GetReceiptProof()
			p.countFalsified(mode)
		}
		if err := single.WriteMessage(output, message); err != nil {
			return err
		}
	}
}

// falsifyReceipts reports whether it changed result.
func (p *Proxy) falsifyReceipts(ctx context.Context, mode benchmark.FalsifyMode, result *api.ProvenReceipts) bool {
	if mode == benchmark.FalsifyWrongQuestion {
		slices.Reverse(result.ReceiptPositions)
		return len(result.ReceiptPositions) > 1
	}
	var proof protocol.ReceiptProof
	if codec.Decode(result.ReceiptProof, &proof) != nil {
		return false
	}
	// A debit becomes a rejection, and a credit moves out of its block.
	leaves := make([]protocol.Hash, len(proof.Receipts))
	for index := range proof.Receipts {
		receipt := &proof.Receipts[index]
		receipt.Time--
		if receipt.Kind == protocol.ReceiptDebit {
			receipt.Kind, receipt.Reason = protocol.ReceiptRejected, protocol.ReasonInsufficientFunds
		}
		leaves[index] = protocol.HashValue(receipt)
	}
	if mode != benchmark.FalsifyAltered {
		header := proof.Header.Certified.Header
		header.Receipts = protocol.NewTree(leaves)
		certified := p.forger.certifyFalseHeader(ctx, mode, header, proof.Header.Certified.Certificate.Vote)
		if certified == nil {
			return false
		}
		proof.Header, proof.Proof = protocol.HeaderProof{Certified: *certified}, nil
		for index := range proof.Indexes {
			proof.Indexes[index] = uint64(index)
		}
	}
	result.ReceiptProof = codec.Encode(&proof)
	return true
}
