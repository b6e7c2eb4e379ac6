package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// ErrRangeIgnored means that a response has neither the requested range nor the whole object.
var ErrRangeIgnored = errors.New("the store, or a proxy in front of it, responds with another range")

const (
	// defaultRegion is the region that S3-compatible servers without regions accept.
	defaultRegion = "us-east-1"
	// amazonGlobalHost stands for the endpoint of the configured region.
	amazonGlobalHost = "s3.amazonaws.com"
)

// BucketConfig holds the arguments of NewBucket.
type BucketConfig struct {
	Endpoint *url.URL
	Name     string
	Region   string // The default is the region that Endpoint names, or else defaultRegion.
	// ReadCredentials is called again after each credentialsLifetime in which there is a request.
	ReadCredentials func() (accessKeyID, secretAccessKey string, err error)
}

// Bucket is a Store in an S3-compatible service. It contacts only its endpoint, and uses only its configured credentials.
type Bucket struct {
	client   minio.Core
	name     string
	provider *reloadingProvider
}

// NewBucket sends no request.
func NewBucket(config BucketConfig) (*Bucket, error) {
	provider := &reloadingProvider{read: config.ReadCredentials}
	if _, err := provider.Retrieve(); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(config.Endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil // The default takes one from the environment.
	region := cmp.Or(config.Region, s3utils.GetRegionFromURL(*config.Endpoint), defaultRegion)
	client, err := minio.New(config.Endpoint.Host, &minio.Options{
		Creds: credentials.New(provider), Secure: config.Endpoint.Scheme == "https", Region: region, Transport: listingLimiter{transport},
		MaxRetries: 1, // See sendWithRetries.
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(config.Endpoint.Host, ".dualstack."))
	bucket := &Bucket{client: minio.Core{Client: client}, name: config.Name, provider: provider}
	if endpointHost := config.Endpoint.Hostname(); s3utils.IsAmazonEndpoint(*config.Endpoint) && endpointHost != amazonGlobalHost {
		// The client derives an Amazon host from the region.
		if host, err := bucket.computeRequestHost(); err != nil {
			return nil, err
		} else if host != endpointHost {
			return nil, fmt.Errorf("requests for the region %s would go to %s instead of the endpoint %s", region, host, endpointHost)
		}
	}
	return bucket, nil
}

// computeRequestHost returns the host of the requests, without the name of the bucket. It sends none.
func (b *Bucket) computeRequestHost() (string, error) {
	signed, err := b.client.PresignedGetObject(context.Background(), b.name, "name", time.Minute, nil)
	if err != nil {
		return "", err
	}
	return strings.TrimPrefix(signed.Hostname(), b.name+"."), nil
}

func (b *Bucket) String() string { return b.client.EndpointURL().JoinPath(b.name).String() }

func (b *Bucket) convertError(err error) error {
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey {
		return fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	} else if response.StatusCode == http.StatusForbidden {
		return errors.Join(err, b.provider.getReadError())
	}
	return err
}

// Put implements Store.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.sendWithRetries(ctx, func() error {
		_, err := b.client.Client.PutObject(ctx, b.name, name, bytes.NewReader(data), int64(len(data)),
			// An interrupted multipart upload would leave its parts behind, and a bucket with Object Lock requires Content-MD5.
			minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
		return err
	})
}

// GetSize implements Store.
func (b *Bucket) GetSize(ctx context.Context, name string) (int64, error) {
	var information minio.ObjectInfo
	err := b.sendWithRetries(ctx, func() (err error) {
		information, err = b.client.StatObject(ctx, b.name, name, minio.StatObjectOptions{})
		return err
	})
	return information.Size, err
}

// ReadAt implements Store.
func (b *Bucket) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	return b.sendWithRetries(ctx, func() error { return b.readRange(ctx, name, buffer, offset) })
}

func (b *Bucket) readRange(ctx context.Context, name string, buffer []byte, offset int64) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	body, information, header, err := b.client.GetObject(ctx, b.name, name, options)
	if err != nil {
		return err
	}
	if contentRange := header.Get("Content-Range"); contentRange == "" && information.Size != int64(len(buffer)) {
		_, err = io.CopyN(io.Discard, body, offset) // HTTP allows a response with the whole object.
	} else if contentRange != "" && !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		err = fmt.Errorf("%w: %q, expected offset %d", ErrRangeIgnored, contentRange, offset)
	}
	if err == nil {
		_, err = io.ReadFull(body, buffer)
	}
	return errors.Join(err, body.Close())
}

// List implements Store.
func (b *Bucket) List(ctx context.Context, prefix, startAfter string, visit func(name string)) error {
	return b.listKeys(ctx, minio.ListObjectsOptions{Prefix: prefix, StartAfter: startAfter, Recursive: true}, visit)
}

// ListChildren implements Store.
func (b *Bucket) ListChildren(ctx context.Context, prefix string, visit func(element string)) error {
	return b.listKeys(ctx, minio.ListObjectsOptions{Prefix: prefix}, func(key string) {
		element, _, _ := strings.Cut(strings.TrimPrefix(key, prefix), "/")
		visit(element)
	})
}

func (b *Bucket) listKeys(ctx context.Context, options minio.ListObjectsOptions, visit func(key string)) error {
	options.MaxKeys = listingPageKeys
	for {
		firstKey := options.StartAfter
		var pageErr error
		err := b.sendWithRetries(ctx, func() error {
			pageErr = nil
			for object := range b.client.ListObjectsIter(ctx, b.name, options) {
				if pageErr = object.Err; pageErr != nil {
					break
				}
				visit(object.Key)
				options.StartAfter = max(options.StartAfter, object.Key)
			}
			if options.StartAfter != firstKey { // A later page has its own attempts.
				return nil
			}
			return pageErr
		})
		if err != nil || pageErr == nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}
