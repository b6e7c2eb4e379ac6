package clienttest

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// RegisterChainHandlers serves protocol.ChainPath and protocol.ClosingHashPath on mux.
func (s *Shard) RegisterChainHandlers(mux *http.ServeMux) {
	handleGet := func(pattern string, fetch func(*http.Request, func(string) uint64) (codec.Value, error)) {
		mux.HandleFunc("/v1/networks/{network}"+pattern, func(writer http.ResponseWriter, request *http.Request) {
			parseNumber := func(name string) uint64 {
				number, _ := strconv.ParseUint(request.PathValue(name), 10, 64)
				return number
			}
			value, err := fetch(request, parseNumber)
			switch {
			case errors.Is(err, lightclient.ErrEpochOpen):
				writer.WriteHeader(http.StatusNotFound)
				_, _ = io.WriteString(writer, protocol.FormatOpenEpoch(s.Chain.Network.ID, s.Chain.Shard, parseNumber("epoch")))
			case err != nil:
				writer.WriteHeader(http.StatusMisdirectedRequest)
			default:
				_, _ = writer.Write(codec.Encode(value))
			}
		})
	}
	handleGet("/shards/{shard}/chain/{mode}/{first}/{last}",
		func(request *http.Request, parseNumber func(string) uint64) (codec.Value, error) {
			return s.FetchChain(request.Context(), protocol.ChainMode(request.PathValue("mode")), parseNumber("first"), parseNumber("last"))
		})
	handleGet("/shards/{shard}/closing/{epoch}", func(request *http.Request, parseNumber func(string) uint64) (codec.Value, error) {
		hash, err := s.FetchClosingHash(request.Context(), protocol.ShardID(parseNumber("shard")), parseNumber("epoch"))
		return &hash, err
	})
}
