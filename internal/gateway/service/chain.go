package service

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const immutableCacheControl = "public, max-age=31536000, immutable"

// errEpochNotClosed gets status 404 and a refusal.
var errEpochNotClosed = errors.New("the epoch has not closed")

// openEpochError is a witness's statement. Its text is the body of the response.
type openEpochError string

func (e openEpochError) Error() string { return string(e) }

// registerChainHandlers serves protocol.ChainPath and protocol.ClosingHashPath.
func (s *Service) registerChainHandlers(mux *http.ServeMux) {
	const prefix = " /v1/networks/{network}/shards/{shard}"
	mux.Handle(http.MethodGet+prefix+"/chain/{mode}/{first}/{last}", s.serveCacheable("GetChain", s.getChain))
	for _, method := range [...]string{http.MethodGet, http.MethodPost} { // Only a POST can bring a datagram.Grant.
		mux.Handle(method+prefix+"/closing/{epoch}", s.serveCacheable("GetClosingHash", s.getClosingHash))
	}
}

// serveCacheable responds with the result of getBody, which never changes for one path of one network.
func (s *Service) serveCacheable(name string, getBody func(*http.Request) ([]byte, error)) http.Handler {
	network := s.network.String()
	return s.requireCaughtUp(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.metrics.countRequest(name)
		if requested := request.PathValue("network"); requested != network {
			s.WriteRefusal(writer, request, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_WRONG_NETWORK,
				"the path names the network %.40q, this gateway serves %s", requested, network))
			return
		}
		body, err := getBody(request)
		switch statement, isOpen := errors.AsType[openEpochError](err); {
		case isOpen:
			writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, string(statement)) // Fails only if the client has disconnected.
		case errors.Is(err, errEpochNotClosed):
			s.WriteRefusal(writer, request, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_NOT_FOUND, "%s", err))
		case errors.Is(err, apierror.ErrWrongShard):
			http.Error(writer, err.Error(), http.StatusMisdirectedRequest)
		case err != nil:
			s.WriteRefusal(writer, request, s.errors.BuildRefusal(err))
		default:
			if request.Method != http.MethodPost {
				writer.Header().Set("Cache-Control", immutableCacheControl)
			}
			writer.Header().Set("Content-Type", "application/octet-stream")
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			_, _ = writer.Write(body) // Fails only if the client has disconnected.
		}
	}))
}

// parsePathNumbers returns the shard in the path of request, and stores its other named numbers in targets.
func parsePathNumbers(request *http.Request, targets map[string]*uint64) (protocol.ShardID, error) {
	var shard uint64
	targets["shard"] = &shard
	for name, target := range targets {
		// Only the canonical form is accepted, so that a response has one cache key.
		text := request.PathValue(name)
		*target, _ = strconv.ParseUint(text, 10, 63)
		if strconv.FormatUint(*target, 10) != text {
			return 0, fmt.Errorf("%w: %s %.30q in the path is not a decimal number", apierror.ErrMalformed, name, text)
		}
	}
	if shard >= protocol.MaxShards {
		return 0, fmt.Errorf("%w %d", protocol.ErrUnknownShard, shard)
	}
	return protocol.ShardID(shard), nil
}

// waitForClosing returns nil once epoch has closed. Clients prefetch at a boundary, so it waits if epoch is the current one.
func (s *Service) waitForClosing(ctx context.Context, epoch uint64) error {
	currentEpoch := s.config.Follower.GetView().Version.Committee.Document.Epoch
	isClosed := func(view *follower.View) bool { return view.Version.Committee.Document.Epoch > epoch }
	if epoch > currentEpoch || s.waitForView(ctx, isClosed) == nil {
		return fmt.Errorf("%w: shard %d has not closed epoch %d", errEpochNotClosed, s.config.Shard, epoch)
	}
	return nil
}

func (s *Service) getChain(request *http.Request) ([]byte, error) {
	var firstEpoch, lastEpoch uint64
	shard, err := parsePathNumbers(request, map[string]*uint64{"first": &firstEpoch, "last": &lastEpoch})
	if err != nil {
		return nil, err
	}
	mode := protocol.ChainMode(request.PathValue("mode"))
	if lastEpoch <= firstEpoch || lastEpoch-firstEpoch > mode.PageEpochs() {
		return nil, fmt.Errorf("%w: chain from epoch %d to %d in mode %.30q, expected 1 to %d epochs in mode %q or 1 to %d in mode %q",
			apierror.ErrMalformed,
			firstEpoch, lastEpoch, mode, protocol.ChainHops.PageEpochs(), protocol.ChainHops,
			protocol.ChainStrict.PageEpochs(), protocol.ChainStrict)
	}
	if err := s.scope.CheckShard(shard); err != nil {
		return nil, err
	}
	if err := s.waitForClosing(request.Context(), lastEpoch-1); err != nil {
		return nil, err
	}
	return s.chains.getOrBuild(protocol.ChainPath(s.network, shard, mode, firstEpoch, lastEpoch), func() (encoded []byte, err error) {
		err = s.historyQueue.RunWork(context.WithoutCancel(request.Context()), func() (err error) {
			encoded, err = s.buildChain(firstEpoch, lastEpoch, mode)
			return err
		})
		return encoded, err
	})
}

func (s *Service) buildChain(firstEpoch, lastEpoch uint64, mode protocol.ChainMode) ([]byte, error) {
	first := s.config.Genesis.BuildCommittee(s.config.Shard)
	if firstEpoch > 0 {
		change, err := s.chains.ReadEpochChange(firstEpoch - 1)
		if err != nil {
			return nil, err
		}
		first = &change.Next
	}
	built, err := protocol.AssembleChain(&first.Document, lastEpoch, mode, s.chains.getStep)
	if err != nil {
		return nil, err
	}
	return codec.Encode(built), nil
}

func (s *Service) getClosingHash(request *http.Request) ([]byte, error) {
	var epoch uint64
	shard, err := parsePathNumbers(request, map[string]*uint64{"epoch": &epoch})
	if err != nil {
		return nil, err
	}
	// A waking wallet must hear at once that the epoch is open, or faster witnesses would be counted instead.
	if shard == s.config.Shard && epoch == s.config.Follower.GetView().Version.Committee.Document.Epoch {
		return nil, openEpochError(protocol.FormatOpenEpoch(s.network, shard, epoch))
	}
	hash, err := s.findClosingHash(request.Context(), shard, epoch)
	if err != nil {
		return nil, err
	}
	return hash[:], nil
}

func (s *Service) findClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (_ *protocol.Hash, err error) {
	var change *protocol.EpochChange
	if shard != s.config.Shard {
		change = s.config.FindEpochChange(shard, epoch)
		if change == nil {
			return nil, s.scope.CheckShard(shard)
		}
	} else if err = s.waitForClosing(ctx, epoch); err == nil {
		change, err = s.chains.ReadEpochChange(epoch)
	}
	if err != nil {
		return nil, err
	}
	return &change.Closing.Certificate.Vote.HeaderHash, nil
}

// BuildStatement implements datagramserver.Shard. It does not wait for an epoch to close.
func (s *Service) BuildStatement(ctx context.Context, shard protocol.ShardID, epoch uint64) datagram.Statement {
	statement := datagram.Statement{Network: s.network, Shard: s.config.Shard}
	if view := s.config.Follower.GetView(); view != nil {
		statement.Epoch = view.Version.Committee.Document.Epoch
		if statement.Height = view.Tip.Header.Height; !s.hidesAge(view, time.Now()) {
			statement.HeaderHash = view.Version.Hash
		}
		if shard != s.config.Shard || epoch < statement.Epoch {
			statement.ClosingHash, _ = s.findClosingHash(ctx, shard, epoch) // The client treats a failure as it treats ignorance.
		}
	}
	return statement
}
