package host

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/protocol/signature"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/authority"
	"github.com/nalora/nalora/internal/verification/benchmark/load"
	"github.com/nalora/nalora/internal/verification/benchmark/meter"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// ClientsCommand is the subcommand of this program that must call ServeClients.
const ClientsCommand = "clients"

const (
	statusInterval = time.Second
	// shutdownTimeout is how long a process still sends statuses after its input has ended, so that its host does not kill it
	// while it ends millions of pending submissions and writes its record.
	shutdownTimeout = 2 * time.Minute
	minLoadThreads  = 3
	// The bounds of clientJob.BallastBytes.
	minBallastBytes, maxBallastBytes = 256 << 20, 2 << 30
)

// clientJob is the first JSON value that a load or wallet process reads. The second is a clientStart, and the third, of any type,
// begins the audit. The end of the input ends the process early, with its record.
type clientJob struct {
	Scenario     *benchmark.Scenario
	Network      *client.Network
	Process      benchmark.Process
	ProcessCount int // Of its role.
	CoreCount    int // Its equal part of the cores of its host, among the load processes.
	// BallastBytes are allocated and never touched. They make a load process collect garbage only after as many further bytes.
	BallastBytes  int
	SetupTime     protocol.Timestamp
	Fingerprint   string
	PathPrefix    string // Of its record and its IDs.
	ProfilePrefix string // If not empty, of the files for its CPU and heap profiles.
}

// clientStart holds the start time, and offsets from it.
type clientStart struct {
	Time                        time.Time
	EarliestEnd, LatestEnd      time.Duration
	ProfileBegin, ProfileLength time.Duration
}

// clientStatus is what a client process writes once per statusInterval, and when its stage changes.
type clientStatus struct {
	Stage                         clientStage
	SubmittedCount, FinishedCount int64
}

type clientStage int32

const (
	stageStarted clientStage = iota
	stageReady
	stageDrained
)

type clientServer struct {
	clientJob
	logger         *slog.Logger
	generator      atomic.Pointer[load.Generator]
	stage          atomic.Int32
	stageChanges   chan struct{}
	start          clientStart
	started        context.Context // Ends once start is set, or the input has ended.
	auditRequested context.Context
	record         *record.Host
}

// ServeClients is a load or wallet process. Each is separate from its host's process, so that it can be slow or lost by itself,
// and has its own runtime and its own limit on open files.
func ServeClients(ctx context.Context, input io.Reader, output io.Writer, logger *slog.Logger) error {
	decoder, server := json.NewDecoder(input), &clientServer{stageChanges: make(chan struct{}, 1)}
	if err := decoder.Decode(&server.clientJob); err != nil {
		return fmt.Errorf("read the job: %w", err)
	}
	server.logger = logger.With("process", server.Process)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	started, announceStart := context.WithCancel(context.Background())
	auditRequested, announceAudit := context.WithCancel(ctx)
	server.started, server.auditRequested = started, auditRequested
	go func() {
		defer announceStart()
		defer announceAudit()
		defer cancel()
		if decoder.Decode(&server.start) == nil {
			for announceStart(); decoder.Decode(new(any)) == nil; {
				announceAudit()
			}
		}
	}()
	statusContext, stopStatuses := context.WithCancel(context.Background())
	defer stopStatuses()
	context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, stopStatuses) })
	go server.writeStatuses(statusContext, json.NewEncoder(output))
	issuer, err := authority.New(server.Scenario.Seed)
	if err != nil {
		return err
	}
	server.record = &record.Host{Name: server.Process.String(), Fingerprint: server.Fingerprint, Network: server.Network.ID, IsClient: true}
	run := server.runLoad
	if server.Process.Role == benchmark.RoleWallets {
		run = server.runWallets
	}
	if err := run(ctx, load.NewEnvironment(server.Scenario, server.Network, issuer)); err != nil {
		return err
	}
	server.record.Start = protocol.NewTimestamp(server.start.Time)
	return record.WriteFile(server.PathPrefix+record.FileExtension, server.record)
}

func (s *clientServer) writeStatuses(ctx context.Context, encoder *json.Encoder) {
	for ctx.Err() == nil {
		status := clientStatus{Stage: clientStage(s.stage.Load())}
		if generator := s.generator.Load(); generator != nil {
			status.SubmittedCount, status.FinishedCount = generator.GetProgress()
		}
		_ = encoder.Encode(status) // The input ends too if the host's process has gone.
		select {
		case <-time.After(statusInterval):
		case <-s.stageChanges:
		}
	}
}

func (s *clientServer) setStage(stage clientStage) {
	s.stage.Store(int32(stage))
	select {
	case s.stageChanges <- struct{}{}:
	default:
	}
}

// waitForStart announces that the process is ready, and returns the run's clock.
func (s *clientServer) waitForStart() (record.Clock, error) {
	s.setStage(stageReady)
	if <-s.started.Done(); s.start.Time.IsZero() {
		return record.Clock{}, errors.New("the run ended before its start")
	}
	return record.Clock{Start: s.start.Time}, nil
}

func (s *clientServer) runWallets(ctx context.Context, environment load.Environment) error {
	group, err := load.NewWalletGroup(ctx, environment, s.Process.Index, s.ProcessCount)
	if err != nil {
		return err
	}
	clock, err := s.waitForStart()
	if err != nil {
		return err
	}
	var measurement sync.WaitGroup
	measurement.Go(func() { s.measureActivity(ctx, clock) })
	s.record.Wakes = group.Run(ctx, clock)
	measurement.Wait()
	return nil
}

func (s *clientServer) runLoad(ctx context.Context, environment load.Environment) error {
	startTime := time.Now()
	signature.EnableCache() // Thousands of simulated clients verify each certificate.
	schedule, err := workload.NewSchedule(s.Scenario)
	if err != nil {
		return err
	}
	share := schedule.NewPartition(s.ProcessCount).BuildShare(s.Process.Index)
	generator := load.NewGenerator(environment, s.Process.Index, share, s.SetupTime)
	defer generator.Close()
	s.logger.Info("signed the transfers", "count", len(share.Rows), "duration", time.Since(startTime), "max_rss_bytes", meter.ReadMaxRSS())
	s.generator.Store(generator)
	if err := generator.Connect(s.started); err != nil {
		s.logger.Warn("starting without every connection", "error", err)
	}
	defer runtime.KeepAlive(make([]byte, s.BallastBytes))
	prefaultHeap(int(min(1, share.EstimatedCores) * float64(minBallastBytes+s.BallastBytes)))
	// Each idle thread is woken for every few packets, which costs more than handling them.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(minLoadThreads, min(s.CoreCount, int(2*share.EstimatedCores)+2))))
	clock, err := s.waitForStart()
	if err != nil {
		return err
	}
	var measurements sync.WaitGroup
	var pauses []record.Pause
	detectorContext, stopDetector := context.WithCancel(ctx)
	measurements.Go(func() { pauses = meter.DetectPauses(detectorContext, clock) })
	measurements.Go(func() { s.measureActivity(ctx, clock) })
	result := generator.Run(ctx, clock, s.start.EarliestEnd, s.start.LatestEnd)
	s.setStage(stageDrained)
	<-s.auditRequested.Done()
	auditErr := generator.Audit(ctx)
	stopDetector()
	measurements.Wait()
	if _, isFork := errors.AsType[*lightclient.ConflictError](auditErr); isFork {
		s.record.Errors = append(s.record.Errors, auditErr.Error())
	} else if auditErr != nil {
		s.logger.Warn("some final balances stay unread (on several hosts, see balance_duration)", "error", auditErr)
	}
	result.Pauses, result.MaxRSSBytes, s.record.Loads = pauses, meter.ReadMaxRSS(), []*record.Load{result}
	result.IDsHash, err = record.WriteIDs(s.PathPrefix+record.IDsExtension, generator.GetIDs())
	return err
}

// prefaultHeap maps memory for the first seconds of the load. A virtual machine's first access to a page costs as much as a transfer,
// and the backlog that this causes needs further memory.
func prefaultHeap(byteCount int) {
	runtime.GC()
	memory := make([]byte, byteCount)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	runtime.GC()
}

// measureActivity records what this process does in the load period.
func (s *clientServer) measureActivity(ctx context.Context, clock record.Clock) {
	clock.WaitUntil(ctx, 0)
	before := meter.ReadProcess(os.Getpid())
	var cpuProfile bytes.Buffer
	if clock.WaitUntil(ctx, s.start.ProfileBegin.Microseconds()) && pprof.StartCPUProfile(&cpuProfile) == nil {
		clock.WaitUntil(ctx, (s.start.ProfileBegin + s.start.ProfileLength).Microseconds())
		pprof.StopCPUProfile()
	}
	clock.WaitUntil(ctx, s.Scenario.Duration.Microseconds())
	after := meter.ReadProcess(os.Getpid())
	activity := after.Subtract(&before)
	activity.Process, activity.SampleCounts = s.Process, meter.ClassifyProfile(cpuProfile.Bytes())
	s.record.Usage.Activities = []record.Activity{activity}
	if s.ProfilePrefix != "" {
		var heapProfile bytes.Buffer
		if err := errors.Join(pprof.WriteHeapProfile(&heapProfile), os.WriteFile(s.ProfilePrefix+".pprof", cpuProfile.Bytes(), 0o600),
			os.WriteFile(s.ProfilePrefix+".heap.pprof", heapProfile.Bytes(), 0o600)); err != nil {
			s.logger.Warn("the profile is lost", "error", err)
		}
	}
}
