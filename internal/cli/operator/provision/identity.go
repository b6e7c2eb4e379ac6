package provision

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Files of a node's directory.
const (
	ConfigFileName   = "config.toml"
	IdentityFileName = "identity.toml"
)

const maxAddressBytes = 300

var tagIdentity = codec.Tag{Domain: "ID", Version: 1}

// Identity is the public description of a node, which its operator sends to the genesis coordinator.
// Its signatures prove that the operator holds the keys.
type Identity struct {
	Version uint8              `toml:"version"  json:"version"`
	Shard   protocol.ShardID   `toml:"shard"    json:"shard"`
	Address string             `toml:"address"  json:"address"` // Where peers dial the node.
	NodeKey protocol.PublicKey `toml:"node_key" json:"node_key"`
	// Validator is nil for a gateway.
	Validator *ValidatorIdentity `toml:"validator,omitempty" json:"validator,omitempty"`
	Signature protocol.Signature `toml:"signature"           json:"signature"` // By NodeKey.
}

// ValidatorIdentity is the part of an Identity that only a validator has.
type ValidatorIdentity struct {
	Owner        protocol.Address   `toml:"owner"         json:"owner"`
	ConsensusKey protocol.PublicKey `toml:"consensus_key" json:"consensus_key"`
	Signature    protocol.Signature `toml:"signature"     json:"signature"` // By ConsensusKey.
}

// encodeContent returns the message that both keys sign.
func (i *Identity) encodeContent() []byte {
	var encoder codec.Codec
	encoder.Tag(tagIdentity)
	i.Shard.Code(&encoder)
	encoder.String(&i.Address, maxAddressBytes)
	i.NodeKey.Code(&encoder)
	codec.Optional(&encoder, &i.Validator, func(validator *ValidatorIdentity, c *codec.Codec) {
		validator.Owner.Code(c)
		validator.ConsensusKey.Code(c)
	})
	return encoder.Buffer()
}

// LoadIdentity reads an identity file and verifies its signatures.
func LoadIdentity(path string) (*Identity, error) {
	var identity Identity
	if err := configfile.DecodeVersionedFile(path, int(tagIdentity.Version), &identity); err != nil {
		return nil, err
	}
	content, validator := identity.encodeContent(), identity.Validator
	isSignedByNode := identity.NodeKey.Verify(content, &identity.Signature)
	isSignedByValidator := validator == nil || validator.ConsensusKey.Verify(content, &validator.Signature)
	if !isSignedByNode || !isSignedByValidator {
		return nil, fmt.Errorf("%s: %w: the file was edited or damaged", path, protocol.ErrInvalidSignature)
	}
	return &identity, nil
}

// NewNodeConfig returns the default configuration of a node that peers dial at address.
func NewNodeConfig(shard protocol.ShardID, address string) (*config.Node, error) {
	if err := config.CheckDialAddress(address); err != nil {
		return nil, err
	}
	settings := config.NewNode(shard)
	settings.Advertise = address
	settings.Listen = config.DeriveListenAddress(address)
	settings.Allocations = genesis.GetAllocationsFileName(shard)
	return settings, nil
}

// InitializeNode generates the keys of a node in directory, and writes its identity and settings
// there. The node is a validator whose stake belongs to owner, or a gateway if owner is nil. It
// overwrites no key and no configuration.
func InitializeNode(directory string, settings *config.Node, owner *protocol.Address) (*Identity, error) {
	if owner != nil && owner.Shard != settings.Shard {
		return nil, fmt.Errorf("owner %s is on shard %d, the validator is on shard %d", owner, owner.Shard, settings.Shard)
	}
	configPath := filepath.Join(directory, ConfigFileName)
	if _, err := os.Stat(configPath); !errors.Is(err, os.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("%s already exists", configPath), err)
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	nodeKey := protocol.GeneratePrivateKey()
	consensusKey := protocol.GeneratePrivateKey()
	identity := &Identity{Version: tagIdentity.Version, Shard: settings.Shard, Address: settings.Advertise, NodeKey: nodeKey.PublicKey()}
	signerDirectory := filepath.Join(directory, settings.SignerDirectory)
	var err error
	if owner == nil {
		err = keys.CreateSigner(vfs.Default, signerDirectory, nodeKey, nil)
	} else {
		identity.Validator = &ValidatorIdentity{Owner: *owner, ConsensusKey: consensusKey.PublicKey()}
		identity.Validator.Signature = consensusKey.Sign(identity.encodeContent())
		err = CreateValidatorSigner(vfs.Default, signerDirectory, nodeKey, consensusKey)
	}
	if err != nil {
		return nil, err
	}
	identity.Signature = nodeKey.Sign(identity.encodeContent())
	return identity, errors.Join(configfile.EncodeFile(filepath.Join(directory, IdentityFileName), identity),
		configfile.EncodeFile(configPath, settings))
}
