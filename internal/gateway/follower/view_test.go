package follower

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestHistoryRetainsTheNewestViewsButNotTheirMessages(t *testing.T) {
	f := &Follower{}
	var lastMessage weak.Pointer[[1024]byte]
	for height := range uint64(retainedViews + 10) {
		message := new([1024]byte)
		lastMessage = weak.Make(message)
		f.history.appendView(&View{
			Tip: &protocol.CertifiedHeader{
				Header:      protocol.Header{Height: height + 1},
				Certificate: protocol.Certificate{Signers: message[:1]},
			},
		})
	}
	runtime.GC()
	require.Nil(t, lastMessage.Value())
	require.Len(t, f.ListViews(0), retainedViews)
	require.Equal(t, []*View{f.GetView()}, f.ListViews(retainedViews+9))
}
