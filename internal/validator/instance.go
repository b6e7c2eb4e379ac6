package validator

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nalora/nalora/internal/config"
)

// bootIDPath tells apart the clones of a Linux machine, which share everything else.
const bootIDPath = "/proc/sys/kernel/random/boot_id"

// computeInstanceID returns consensus.Config.InstanceID. The lock on the signer directory keeps two running processes from
// sharing it, and a restart in the same directory keeps it.
func computeInstanceID(settings *config.Node) (uint64, error) {
	hostname, err := os.Hostname()
	if err != nil {
		return 0, fmt.Errorf("read the host name: %w", err)
	}
	signerPath, err := filepath.Abs(settings.SignerDirectory)
	if err != nil {
		return 0, fmt.Errorf(`key "signer_directory": %w`, err)
	}
	bootID, _ := os.ReadFile(bootIDPath) // Other systems lack it.
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", hostname, bootID, signerPath, settings.Advertise))
	return binary.BigEndian.Uint64(hash[:]) | 1, nil
}
