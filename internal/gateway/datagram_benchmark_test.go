//go:build linux

package gateway_test

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	carrierCount      = 64 // The addresses of the honest phones.
	phoneAccountCount = 1024
	// ratedDatagramRate is the stated capacity of one core, in payments per second.
	ratedDatagramRate = 4000
	noResult          = time.Hour
)

// phoneFleet is returning phones that share sockets and tickets, and check a receipt's inclusion but not its certificate. The SDK takes
// five times a gateway's CPU time per payment, so it could not saturate a whole core of one from the same machine.
type phoneFleet struct {
	*processNetwork
	b         *testing.B
	ctx       context.Context
	carriers  []carrier
	inboxes   sync.Map // A chan []byte for each datagram.ExchangeID.
	signCount int
}

type carrier struct {
	socket *net.UDPConn
	grant  *datagram.Grant
}

func startPhoneFleet(b *testing.B, coreCount int, epochDuration time.Duration) *phoneFleet {
	previousPercent := debug.SetGCPercent(400) // The phones' collections would count as latency.
	b.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	f := &phoneFleet{b: b, ctx: b.Context(), processNetwork: startProcessNetwork(b, coreCount, func(spec *devnet.Spec) {
		spec.AccountCount, spec.EpochDuration = 2*phoneAccountCount, epochDuration
	})}
	for index := range carrierCount {
		f.carriers = append(f.carriers, f.openCarrier(carrierNetwork, index))
		go f.receivePackets(f.carriers[index].socket)
	}
	return f
}

// openCarrier makes a first contact from the address with index in 127.network.0.0/16.
func (f *phoneFleet) openCarrier(network byte, index int) carrier {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+datagram.GrantPath, nil)
	require.NoError(f.b, err)
	request.Header.Set(datagram.GrantHeader, "1")
	response, err := (&http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, target string) (net.Conn, error) {
		return dialFrom(ctx, network, index, target)
	}}).RoundTrip(request)
	require.NoError(f.b, err)
	require.NoError(f.b, response.Body.Close())
	grant, err := datagram.ParseGrant(response.Header.Get(datagram.GrantHeader))
	require.NoError(f.b, err)
	gatewayURL, err := url.Parse(f.url)
	require.NoError(f.b, err)
	socket, err := new(net.Dialer).DialContext(f.ctx, "udp", net.JoinHostPort(gatewayURL.Hostname(), strconv.Itoa(int(grant.Port))))
	require.NoError(f.b, err)
	require.NoError(f.b, socket.(*net.UDPConn).SetReadBuffer(4<<20))
	f.b.Cleanup(func() { _ = socket.Close() })
	return carrier{socket.(*net.UDPConn), grant}
}

func (f *phoneFleet) receivePackets(socket net.Conn) {
	packet := make([]byte, datagram.PacketBytes)
	for count, err := socket.Read(packet); err == nil; count, err = socket.Read(packet) {
		if inbox, isOpen := f.inboxes.Load(datagram.ExchangeID(packet[1:])); isOpen {
			select {
			case inbox.(chan []byte) <- bytes.Clone(packet[:count]):
			default:
			}
		}
	}
}

func (f *phoneFleet) signTransfers(count int) []*protocol.Transaction {
	transfers, network := make([]*protocol.Transaction, count), f.Genesis.ComputeNetworkID()
	_, recipient := f.Spec.DeriveAccount(0)
	parallel.RunIndexes(runtime.NumCPU(), count, func(index int) {
		number := f.signCount + index
		key, sender := f.Spec.DeriveAccount(2 * (number % phoneAccountCount))
		transfers[index] = protocol.TransactionContent{
			Network: network, Sender: sender, Recipient: recipient, Amount: 1, Nonce: uint64(1 + number/phoneAccountCount),
			ValidUntil: protocol.NewTimestamp(time.Now().Add(time.Hour)),
		}.Sign(key)
	})
	f.signCount += count
	return transfers
}

// runExchange repeats request until its last reply, and waits as long as a refusal asks. It returns nil when ctx ends.
func (f *phoneFleet) runExchange(ctx context.Context, request datagram.Request) (*datagram.Reply, *single.Message) {
	const lossTimeout, stalledPollInterval = 300 * time.Millisecond, 8 * time.Second
	var id datagram.ExchangeID
	cryptorand.Read(id[:])
	link, inbox, timer := f.carriers[rand.N(carrierCount)], make(chan []byte, 16), time.NewTimer(0)
	assembler := datagram.NewAssembler(&link.grant.Keys.Reply, id)
	f.inboxes.Store(id, inbox)
	defer f.inboxes.Delete(id)
	addJitter := func(delay time.Duration) time.Duration { return delay + rand.N(delay/4) }
	for unansweredCount := 0; ; {
		var reply *datagram.Reply
		select {
		case <-ctx.Done():
			return nil, nil
		case <-timer.C:
			request.Counter++
			packet, _ := datagram.SealRequest(link.grant, &id, &request)
			_, _ = link.socket.Write(packet)
			timer.Reset(addJitter(lossTimeout << min(unansweredCount, 3)))
			unansweredCount++
		case packet := <-inbox:
			reply, _ = assembler.AddPacket(packet)
		}
		if reply == nil {
			continue
		}
		var message single.Message
		if len(reply.Messages) > 0 && codec.Decode(reply.Messages[len(reply.Messages)-1], &message) != nil {
			return nil, nil
		}
		hasNewToken := reply.NeedsToken && reply.AddressToken != request.AddressToken
		if unansweredCount, request.AddressToken = 0, reply.AddressToken; message.Stall != nil {
			request.NextEpoch = message.Stall.Epoch + 1
		}
		switch {
		case message.Refusal != nil && message.Refusal.RetryAfterMillis > 0:
			request.IsDeferred = message.Refusal.CodeNumber == uint64(api.RefusalCode_REFUSAL_CODE_OVERLOADED)
			timer.Reset(addJitter(time.Duration(message.Refusal.RetryAfterMillis) * time.Millisecond))
		case reply.Stage == datagram.StageFinal:
			return reply, &message
		case hasNewToken:
			timer.Reset(0)
		case message.Stall != nil || request.Watch != nil:
			timer.Reset(addJitter(stalledPollInterval))
		default:
			timer.Reset(addJitter(2 * lossTimeout))
		}
	}
}

func (f *phoneFleet) settle(ctx context.Context, transfer *protocol.Transaction) bool {
	_, message := f.runExchange(ctx, datagram.Request{Transfer: &single.TransferRequest{Transaction: transfer.Bytes()}})
	if message == nil {
		return false
	}
	proof, err := message.DecodeReceipt()
	return err == nil && proof.VerifyInclusion() == nil && proof.Receipts[0].TransactionID == transfer.ID
}

// schedulePhones starts count phones open-loop. latencies is complete once ctx has ended and running is done.
func schedulePhones(running *sync.WaitGroup, rate, count int, runPhone func(index int) bool) (latencies []time.Duration) {
	latencies = slices.Repeat([]time.Duration{noResult}, count)
	for index, startedAt := 0, time.Now(); index < count; index++ {
		scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(scheduledAt))
		running.Go(func() {
			if runPhone(index) {
				latencies[index] = time.Since(scheduledAt)
			}
		})
	}
	return latencies
}

func reportP99(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), name+"-p99-ms")
}

// startDatagramFlood sends 200,000 datagrams per second from 64 ports, if the machine can.
func (f *phoneFleet) startDatagramFlood(kind string) (stop func()) {
	const rate, portCount, senderCount, groupCount = 200_000, 64, 4, 50
	ctx, cancel := context.WithCancel(f.ctx)
	forged := f.signTransfers(1)[0].AttachSignature(protocol.Signature{1}).Bytes()
	request := &datagram.Request{Counter: 1, Transfer: &single.TransferRequest{Transaction: forged}}
	var senders sync.WaitGroup
	var sentCount atomic.Int64
	for range senderCount {
		var links []carrier
		for range portCount / senderCount {
			links = append(links, f.openCarrier(floodNetwork, 0))
		}
		grant, group := links[0].grant, make([]ipv4.Message, groupCount)
		if kind == "forged_tickets" {
			grant.Ticket[len(grant.Ticket)-1]++
		}
		var packet []byte
		senders.Go(func() {
			for ticker := time.Tick(time.Second * groupCount * senderCount / rate); ctx.Err() == nil; <-ticker {
				for index := range group {
					if packet == nil && kind == "queries" {
						packet = datagram.FormatQuery(&datagram.Query{})
					} else if packet == nil || kind == "ticket_holder" {
						var id datagram.ExchangeID
						cryptorand.Read(id[:])
						packet, _ = datagram.SealRequest(grant, &id, request)
					}
					if group[index].Buffers = [][]byte{packet}; kind == "ticketless" {
						packet[1+len(datagram.ExchangeID{})] = 0
					}
				}
				count, _ := ipv4.NewPacketConn(links[rand.N(len(links))].socket).WriteBatch(group, 0)
				sentCount.Add(int64(count))
			}
		})
	}
	startedAt := time.Now()
	return func() {
		cancel()
		senders.Wait()
		f.b.ReportMetric(float64(sentCount.Load())/time.Since(startedAt).Seconds(), "flood/s")
	}
}

// BenchmarkDatagramFloods measures 1,560 honest payments per second beside a flood. Like the next two, it needs 12 cores.
func BenchmarkDatagramFloods(b *testing.B) {
	const rate, seconds = 1560, 4
	for _, kind := range []string{"ticketless", "forged_tickets", "replays", "queries", "ticket_holder"} {
		b.Run(kind, func(b *testing.B) {
			f := startPhoneFleet(b, 1, time.Hour)
			for b.Loop() {
				var running sync.WaitGroup
				transfers, stopFlood := f.signTransfers(rate*seconds), f.startDatagramFlood(kind)
				ctx, cancel := context.WithTimeout(f.ctx, seconds*time.Second+transferTimeout)
				latencies := schedulePhones(&running, rate, len(transfers), func(index int) bool { return f.settle(ctx, transfers[index]) })
				running.Wait()
				cancel()
				stopFlood()
				reportP99(b, "honest", latencies)
			}
		})
	}
}

// BenchmarkDatagramOverload offers the rated capacity, then ten times that, and then half of it while the refused phones retry.
func BenchmarkDatagramOverload(b *testing.B) {
	const seconds = 3
	f := startPhoneFleet(b, 1, time.Hour)
	for b.Loop() {
		ctx, cancel := context.WithCancel(f.ctx)
		var running sync.WaitGroup
		var settledCount atomic.Int64
		transfers := f.signTransfers(12 * seconds * ratedDatagramRate)
		runPhase := func(name string, rate int) []time.Duration {
			phase, startedAt, startCount := transfers[:rate*seconds], time.Now(), settledCount.Load()
			transfers = transfers[len(phase):]
			latencies := schedulePhones(&running, rate, len(phase), func(index int) bool {
				return f.settle(ctx, phase[index]) && settledCount.Add(1) > 0
			})
			b.ReportMetric(float64(settledCount.Load()-startCount)/time.Since(startedAt).Seconds(), name+"-settled/s")
			return latencies
		}
		rated := runPhase("rated", ratedDatagramRate)
		runPhase("overload", 10*ratedDatagramRate)
		runPhase("recovery", ratedDatagramRate/2)
		after := runPhase("after", ratedDatagramRate/2)
		time.Sleep(time.Second)
		cancel()
		running.Wait()
		reportP99(b, "rated", rated)
		reportP99(b, "after", after)
	}
}

// BenchmarkDatagramScaling offers one gateway the payments and reads of the national peak, and multiples of them. It needs 16 cores.
func BenchmarkDatagramScaling(b *testing.B) {
	const paymentRate, readRate, seconds = 8500, 2500, 3
	for _, test := range []struct{ coreCount, factor int }{{1, 1}, {8, 1}, {8, 4}, {8, 8}} {
		b.Run(fmt.Sprintf("cores=%d/load=%dx", test.coreCount, test.factor), func(b *testing.B) {
			f := startPhoneFleet(b, test.coreCount, time.Hour)
			queries := make([]datagram.AccountQuery, phoneAccountCount)
			for index := range queries {
				require.NoError(b, codec.Decode(f.issueToken(2*index), &queries[index].Token))
			}
			for b.Loop() {
				var running, schedulers sync.WaitGroup
				var payments, reads []time.Duration
				transfers := f.signTransfers(test.factor * paymentRate * seconds)
				ctx, cancel := context.WithTimeout(f.ctx, seconds*time.Second+transferTimeout)
				schedulers.Go(func() {
					payments = schedulePhones(&running, test.factor*paymentRate, len(transfers),
						func(index int) bool { return f.settle(ctx, transfers[index]) })
				})
				schedulers.Go(func() {
					reads = schedulePhones(&running, test.factor*readRate, test.factor*readRate*seconds, func(index int) bool {
						reply, _ := f.runExchange(ctx, datagram.Request{Account: &queries[index%len(queries)]})
						return reply != nil && len(reply.AccountView) > 0
					})
				})
				b.ReportMetric(measureBusyCores(b, f.gateway, schedulers.Wait), "busy-cores")
				running.Wait()
				cancel()
				reportP99(b, "payment", payments)
				reportP99(b, "read", reads)
			}
		})
	}
}

// BenchmarkStalledPhones gives one gateway core its third of 100,000 phones, and of their two watches each, in a stall past an epoch's end.
func BenchmarkStalledPhones(b *testing.B) {
	const phoneCount, rate, epochDuration = 33_334, 3000, 15 * time.Second
	for _, floodKind := range []string{"none", "ticket_holder"} {
		b.Run("flood="+floodKind, func(b *testing.B) {
			f := startPhoneFleet(b, 1, epochDuration)
			gateway, _ := f.connectFrom(firmNetwork, 0, true)
			for b.Loop() {
				transfers, stopFlood := f.signTransfers(phoneCount), func() {}
				for _, node := range f.ListNodes(devnet.RoleValidator)[2:4] {
					require.NoError(b, f.supervisor.GetProcess(node).Pause())
				}
				time.Sleep(6 * time.Second) // Until the members have signed a stall proof.
				status, err := gateway.GetStatus(f.ctx, &api.GetStatusRequest{})
				require.NoError(b, err)
				before, err := f.gateway.Stat()
				require.NoError(b, err)
				if floodKind != "none" {
					stopFlood = f.startDatagramFlood(floodKind)
				}
				ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
				var running sync.WaitGroup
				watch := &datagram.Watch{Epoch: status.GetHeader().GetEpoch(), Height: status.GetHeader().GetHeight()}
				finishedAt := make([]time.Time, 3*phoneCount)
				latencies := schedulePhones(&running, 3*rate, 3*phoneCount, func(index int) bool {
					defer func() { finishedAt[index] = time.Now() }()
					if index%3 == 0 {
						return f.settle(ctx, transfers[index/3])
					}
					reply, _ := f.runExchange(ctx, datagram.Request{Watch: watch})
					return reply != nil && reply.Notice != nil && reply.Notice.ClosingHash != nil
				})
				b.ReportMetric(measureBusyCores(b, f.gateway, func() { time.Sleep(8 * time.Second) }), "waiting-cores")
				after, err := f.gateway.Stat()
				require.NoError(b, err)
				b.ReportMetric(float64(after.ResidentMemory()-before.ResidentMemory())/phoneCount, "resident-B/phone")
				for _, node := range f.ListNodes(devnet.RoleValidator)[2:4] {
					require.NoError(b, f.supervisor.GetProcess(node).Resume())
				}
				resumedAt := time.Now()
				running.Wait()
				slices.SortFunc(finishedAt, time.Time.Compare)
				for name, index := range map[string]int{"first": 0, "p99": len(finishedAt) * 99 / 100, "last": len(finishedAt) - 1} {
					b.ReportMetric(finishedAt[index].Sub(resumedAt).Seconds(), name+"-result-s")
				}
				cancel()
				stopFlood()
				require.Less(b, slices.Max(latencies), noResult)
			}
		})
	}
}
