package record

import (
	"bufio"
	"crypto/sha256"
	"io"
	"os"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

// IDsExtension ends the name of the file with the transaction IDs of a load process's rows. They are several times as large as its
// record, and no check needs them.
const IDsExtension = ".ids"

// WriteIDs writes the concatenation of ids to path, and returns its hash.
func WriteIDs(path string, ids []protocol.Hash) (protocol.Hash, error) {
	digest := sha256.New()
	err := atomicfile.Write(path, 0o644, func(file io.Writer) error {
		buffered := bufio.NewWriterSize(io.MultiWriter(file, digest), 1<<20)
		for index := range ids {
			_, _ = buffered.Write(ids[index][:]) // Flush returns the error.
		}
		return buffered.Flush()
	})
	return protocol.Hash(digest.Sum(nil)), err
}

// HashIDs returns what WriteIDs returned for the file at path.
func HashIDs(path string) (protocol.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return protocol.Hash{}, err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return protocol.Hash(digest.Sum(nil)), err
}
