//go:build external

package coldstore

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/internal/testnet/devnet"
)

// startSeaweedFS starts a server on loopback.
func startSeaweedFS(t testing.TB) (createBucket func() objectstore.BucketConfig, stopServer func()) {
	const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "id", "secretKey": "secret"}],
		"actions": ["Admin"]}]}`
	directory, ports := t.TempDir(), new(devnet.Network)
	t.Cleanup(ports.Close)
	firstPort, err := ports.ReservePorts(8)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=512", "-master.electionTimeout=1s",
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		port := firstPort + 2*index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	ctx, cancel := context.WithCancel(t.Context())
	server := exec.CommandContext(ctx, "weed", arguments...)
	server.Dir, server.Env = directory, []string{"HOME=" + directory, "AWS_EC2_METADATA_DISABLED=true"}
	require.NoError(t, server.Start())
	stopServer = func() {
		cancel()
		_ = server.Wait() // It reports the signal.
	}
	t.Cleanup(stopServer)
	config := objectstore.BucketConfig{
		Endpoint: &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", firstPort)},
		Name:     "history", Region: "us-east-1", ReadCredentials: func() (string, string, error) { return "id", "secret", nil },
	}
	client, err := minio.New(config.Endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4("id", "secret", ""), Region: config.Region,
	})
	require.NoError(t, err)
	return func() objectstore.BucketConfig {
		config.Name += "1"
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			require.NoError(attempt, client.MakeBucket(ctx, config.Name, minio.MakeBucketOptions{}))
		}, time.Minute, 100*time.Millisecond)
		return config
	}, stopServer
}

func TestExternalHistorySurvivesASequenceOfFaultsOfSeaweedFS(t *testing.T) {
	t.Parallel()
	createBucket, _ := startSeaweedFS(t)
	runFaultSequence(t, 0, RequiredCopies, func() objectstore.Store {
		return newSlowStore(openWritableBucket(t, createBucket()), 5*time.Millisecond)
	})
}

func openWritableBucket(t testing.TB, config objectstore.BucketConfig) objectstore.Store {
	bucket, err := objectstore.NewBucket(config)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { // A new server delays writes for 15 s.
		require.NoError(attempt, bucket.Put(t.Context(), "first", make([]byte, 1<<16)))
	}, time.Minute, pollInterval)
	return bucket
}

func BenchmarkExternalRateOfSeaweedFS(b *testing.B) {
	createBucket, _ := startSeaweedFS(b)
	benchmarkArchiveRate(b, func() objectstore.Store { return openWritableBucket(b, createBucket()) })
}

func TestExternalSeaweedFSHoldsACopy(t *testing.T) {
	t.Parallel()
	createBucket, stopServer := startSeaweedFS(t)
	config := createBucket()
	bucket, err := objectstore.NewBucket(config)
	require.NoError(t, err)
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)

	config.ReadCredentials = func() (string, string, error) { return "id", "incorrect", nil }
	unauthorized, err := objectstore.NewBucket(config)
	require.NoError(t, err)
	refused := newFixture(t, Config{Copies: []objectstore.Store{unauthorized, newStore(t)}})
	require.ErrorContains(t, refused.runArchiver(), bucket.String())
	require.EqualValues(t, 1, refused.GetFirstHeight())

	f := newFixture(t, Config{Copies: []objectstore.Store{bucket, newStore(t)}, Identity: identity})
	// A new server delays writes for 15 s.
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { require.NoError(attempt, f.runArchiver()) }, time.Minute, pollInterval)
	f.requireRelease()
	f.writeSummaries()
	require.NoError(t, bucket.Put(t.Context(), f.archive.receipts.getName(firstSegment), []byte("damaged")))
	f.restartNode()
	f.requireRelease()
	f.requireArchivedHistory()
	f.requireRelease()
	require.EqualValues(t, 1, f.archiver.GetStatus().RepairedCount)

	copies := f.archive.config.Copies
	f.archive.config.Copies = copies[:1]
	f.restartNode()
	f.requireRelease()
	f.requireArchivedHistory()

	stopServer()
	f.archive.config.Copies = copies
	f.restartNode()
	require.ErrorContains(t, f.runArchiver(), bucket.String())
	f.requireArchivedHistory()
}
