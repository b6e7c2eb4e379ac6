package genesis

import (
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/protocol"
)

const gatewayListFileVersion = 3

type gatewayListFile struct {
	Version int `json:"version"`
	protocol.GatewayList
}

// LoadGatewayList reads the file that the union's signers pass on. It verifies nothing.
func LoadGatewayList(path string) (*protocol.GatewayList, error) {
	var file gatewayListFile
	if err := configfile.DecodeJSONFile(path, gatewayListFileVersion, &file); err != nil {
		return nil, err
	}
	return &file.GatewayList, nil
}

// WriteGatewayList atomically replaces the file at path.
func WriteGatewayList(path string, list *protocol.GatewayList) error {
	return configfile.EncodeJSONFile(path, gatewayListFile{gatewayListFileVersion, *list})
}
