package objectstore

import (
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialsLifetime is the time after which a request reads the credentials again.
const credentialsLifetime = time.Second

// reloadingProvider implements credentials.Provider. While read fails, as it does on a half-written file, it keeps the previous key.
type reloadingProvider struct {
	read func() (accessKeyID, secretAccessKey string, err error)

	mutex  sync.Mutex
	value  credentials.Value
	readAt time.Time
	err    error // Of the last read.
}

func (p *reloadingProvider) Retrieve() (credentials.Value, error) {
	accessKeyID, secretAccessKey, err := p.read()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.readAt, p.err = time.Now(), err; err == nil {
		p.value = credentials.Value{AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey, SignerType: credentials.SignatureV4}
	} else if p.value.AccessKeyID == "" {
		return p.value, err
	}
	return p.value, nil
}

func (p *reloadingProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

func (p *reloadingProvider) IsExpired() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.readAt) >= credentialsLifetime
}

func (p *reloadingProvider) getReadError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.err
}
