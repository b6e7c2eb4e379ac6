package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// ErrRangeIgnored means that a response has neither the requested range nor the whole object.
var ErrRangeIgnored = errors.New("the store, or a proxy in front of it, responds with another range")

// BucketConfig holds the arguments of NewBucket. All fields are required.
type BucketConfig struct {
	Endpoint                     *url.URL
	Name, Region                 string
	AccessKeyID, SecretAccessKey string
}

// Bucket is a Store in an S3-compatible service. It contacts only its endpoint, and uses only its configured credentials.
type Bucket struct {
	client minio.Core
	name   string
}

// NewBucket sends no request.
func NewBucket(config BucketConfig) (*Bucket, error) {
	transport, err := minio.DefaultTransport(config.Endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil // The default takes one from the environment.
	client, err := minio.New(config.Endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
		Secure: config.Endpoint.Scheme == "https", Region: config.Region, Transport: listingLimiter{transport},
		MaxRetries: 1, // The caller has other copies to try.
	})
	if err != nil {
		return nil, err
	}
	return &Bucket{client: minio.Core{Client: client}, name: config.Name}, nil
}

func (b *Bucket) String() string { return b.client.EndpointURL().JoinPath(b.name).String() }

func convertError(err error) error {
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	}
	return err
}

// Put implements Store.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.client.Client.PutObject(ctx, b.name, name, bytes.NewReader(data), int64(len(data)),
		// An interrupted multipart upload would leave its parts behind, and a bucket with Object Lock requires Content-MD5.
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return err
}

// GetSize implements Store.
func (b *Bucket) GetSize(ctx context.Context, name string) (int64, error) {
	information, err := b.client.StatObject(ctx, b.name, name, minio.StatObjectOptions{})
	return information.Size, convertError(err)
}

// ReadAt implements Store.
func (b *Bucket) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	body, information, header, err := b.client.GetObject(ctx, b.name, name, options)
	if err != nil {
		return convertError(err)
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
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return object.Err
		}
		visit(object.Key)
	}
	return ctx.Err()
}
