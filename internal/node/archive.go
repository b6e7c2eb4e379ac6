package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/node/restore"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

const (
	// A gateway uploads a segment within gatewayUploadDelay. A validator waits 1 to 2 times validatorUploadDelay for a gateway to do so.
	gatewayUploadDelay   = time.Second
	validatorUploadDelay = 8 * time.Second
	// standbyDelay exceeds the time that a busy gateway needs for a segment.
	standbyDelay = 3 * time.Second
	// ConcurrentSegments is one for each core but one, and for each memoryPerSegment of the memory limit. A gateway holds up to four
	// times as many objects: those of blocks and of receipts, both for their upload and for their release.
	maxConcurrentSegments = 4
	memoryPerSegment      = 2 << 30
)

// OpenArchive returns the archive of a node, or nil if it has none. It sends no request, and later requests end with ctx.
func OpenArchive(ctx context.Context, settings *config.Node, network *protocol.Genesis) (_ *coldstore.Archive, err error) {
	if len(settings.Archive.Copies) == 0 {
		return nil, nil
	}
	archiveConfig := coldstore.Config{
		Network: network.ComputeNetworkID(), Shard: settings.Shard, GenesisTime: network.Time, MemoryBytes: readMemoryLimit(),
		LocalStore: objectstore.Directory(settings.DataDirectory),
	}
	if path := settings.Archive.Identity; path != "" {
		if archiveConfig.Identity, err = loadArchiveIdentity(path); err != nil {
			return nil, fmt.Errorf(`key "archive.identity": %w`, err)
		}
	}
	for index, entry := range settings.Archive.Copies {
		opened, err := openArchiveCopy(entry)
		if err != nil {
			return nil, fmt.Errorf(`key "archive.copies[%d]": %w`, index, err)
		}
		archiveConfig.Copies = append(archiveConfig.Copies, opened)
	}
	return coldstore.New(ctx, archiveConfig), nil
}

func loadArchiveIdentity(path string) (*age.HybridIdentity, error) {
	text, err := configfile.ReadText(path)
	if err = cmp.Or(err, atomicfile.CheckPrivate(path, 0o640)); err != nil {
		return nil, err
	}
	var trimmed []byte
	for line := range bytes.Lines(text) {
		trimmed = append(append(trimmed, bytes.TrimSpace(line)...), '\n')
	}
	// The parser's error can quote the key.
	if identities, _ := age.ParseIdentities(bytes.NewReader(trimmed)); len(identities) == 1 {
		if identity, isHybrid := identities[0].(*age.HybridIdentity); isHybrid {
			return identity, nil
		}
	}
	return nil, fmt.Errorf("%s must hold exactly one key that begins with AGE-SECRET-KEY-PQ-1, as age-keygen -pq writes it", path)
}

func openArchiveCopy(entry config.ArchiveCopy) (objectstore.Store, error) {
	if entry.Directory != "" {
		return objectstore.NewInterruptible(objectstore.Directory(entry.Directory)), nil
	}
	endpoint, err := entry.ParseEndpoint()
	if err != nil {
		return nil, err
	}
	return objectstore.NewBucket(objectstore.BucketConfig{
		Endpoint: endpoint, Name: entry.Bucket, Region: entry.Region,
		ReadCredentials: func() (string, string, error) { return readArchiveCredentials(entry.Credentials) },
	})
}

func readArchiveCredentials(path string) (accessKeyID, secretAccessKey string, _ error) {
	if err := atomicfile.CheckPrivate(path, 0o640); err != nil {
		return "", "", err
	}
	// The decoder's error can quote the secret.
	var credentials config.ArchiveCredentials
	if configfile.DecodeFile(path, &credentials) != nil || credentials.AccessKeyID == "" || credentials.SecretAccessKey == "" {
		return "", "", fmt.Errorf("%s must be a readable TOML file with the strings access_key_id and secret_access_key", path)
	}
	return credentials.AccessKeyID, credentials.SecretAccessKey, nil
}

func (n *Node) openArchive(ctx context.Context) (err error) {
	n.Archive, err = OpenArchive(ctx, n.Config, n.Genesis)
	return err
}

// createArchiver sets n.archiver and exports its metrics. receipts is nil on a validator.
func (n *Node) createArchiver(receipts coldstore.ReceiptSource) {
	delay := time.Duration(n.getStagger() * float64(gatewayUploadDelay))
	exporter := restore.NewExporter(n.observed, n.Loop)
	var maxWindowBytes uint64
	if receipts == nil {
		maxWindowBytes = n.Budget.GetUsage().BudgetBytes / maxWindowsPerBudget
		exporter = nil // A validator needs its core for votes.
		delay = time.Duration((1 + n.getStagger()) * float64(validatorUploadDelay))
	}
	n.archiver = n.Archive.NewArchiver(coldstore.ArchiverConfig{
		Chain: n.observed, Receipts: receipts, NodeKey: n.Key.PublicKey(), UploadDelay: delay, StandbyDelay: standbyDelay,
		ExportSnapshot:  exporter,
		WindowBytes:     n.Budget.GetUsage().BudgetBytes / windowsPerBudget,
		MaxWindowBytes:  maxWindowBytes,
		IsBudgetReached: func() bool { return n.Budget.GetUsage().IsReached() },
		SegmentSpan:     time.Duration(n.Config.Testing.ArchiveSegmentMillis) * time.Millisecond,

		ConcurrentSegments: min(configureRuntime()-1, int(min(maxConcurrentSegments, readMemoryLimit()/memoryPerSegment))),
	})
	factory := promauto.With(n.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "nalora_archive_height", Help: "The height up to which the archive holds the chain.",
	}, func() float64 { return float64(max(1, n.archiver.GetStatus().ArchivedHeight) - 1) })
	for index := range n.Config.Archive.Copies {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "nalora_archive_copy_height", Help: "The height up to which one copy lists the chain.",
			ConstLabels: prometheus.Labels{"copy": strconv.Itoa(index)},
		}, func() float64 { return float64(max(1, n.archiver.GetStatus().CopyHeights[index]) - 1) })
	}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "nalora_archive_repaired_objects_total", Help: "Objects that were damaged or missing in one copy, and were written again.",
	}, func() float64 { return float64(n.archiver.GetStatus().RepairedCount) })
}
