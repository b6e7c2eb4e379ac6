package httpserver

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDetachingServer returns a server that writes "first ", detaches the response and calls resume. Its channel closes
// when the handler of the only request has returned.
func startDetachingServer(t *testing.T, resume func(context.Context, *DetachableResponse)) (*testServer, <-chan struct{}) {
	returned := make(chan struct{})
	return startServer(t, 1, func(server *http.Server) {
		server.Handler = trackRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			defer close(returned)
			ServeDetachable(writer, request, func(ctx context.Context, response *DetachableResponse) {
				_, _ = io.WriteString(response, "first ")
				_ = response.FlushError()
				response.Detach()
				resume(ctx, response)
			})
		}))
	}), returned
}

func TestDetachableResponseHasACompleteBodyAndOutlivesItsHandlerUnderHTTP11(t *testing.T) {
	for _, version := range []string{"1.1", "1.0"} {
		resumed := make(chan struct{})
		server, returned := startDetachingServer(t, func(_ context.Context, response *DetachableResponse) {
			<-resumed
			_, _ = io.WriteString(response, "second ")
			_ = response.FlushError()
			_, _ = response.Write(nil)
			_, _ = io.WriteString(response, "and then the third")
		})
		connection := server.sendFrom(1, strings.Replace(completeRequest, "1.1", version, 1))
		if version == "1.1" {
			<-returned
		}
		close(resumed)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "first second and then the third", string(body))
		requireClosed(t, connection)
	}
}

func TestDetachedResponseFreesItsConnection(t *testing.T) {
	for _, cause := range []string{"closed client", "closed listener", "panic"} {
		server, returned := startDetachingServer(t, func(ctx context.Context, response *DetachableResponse) {
			if cause == "panic" {
				panic(cause)
			}
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_, _ = io.WriteString(response, "report")
				_ = response.FlushError()
			}
		})
		connection := server.sendFrom(1, completeRequest)
		<-returned
		switch cause {
		case "closed client":
			require.NoError(t, connection.Close())
		case "closed listener":
			require.NoError(t, server.listener.Close())
		}
		server.listener.WaitForDetached()
		require.Zero(t, server.listener.pool.GetUsage(), cause)
	}
}
