package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"

	"github.com/nalora/nalora/internal/node/transport"
)

const maxFaultRulesBytes = 1 << 20

// enableFaults loads the initial link fault rules and serves PUT /faults, if the configuration allows faults.
func (n *Node) enableFaults() error {
	if !n.Config.Testing.AllowFaults {
		return nil
	}
	n.Logger.Warn("fault injection is enabled; never set testing.allow_faults in production")
	n.Admin.HandleFunc("PUT /faults", func(writer http.ResponseWriter, request *http.Request) {
		if err := n.readFaultRules(request.Body); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.WriteHeader(http.StatusNoContent)
	})
	file, err := os.Open(n.Config.Testing.LinkFaults)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = errors.Join(n.readFaultRules(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf(`key "testing.link_faults": %w`, err)
	}
	return nil
}

func (n *Node) readFaultRules(reader io.Reader) error {
	decoder := json.NewDecoder(io.LimitReader(reader, maxFaultRulesBytes))
	decoder.DisallowUnknownFields()
	var rules []transport.FaultRule
	if err := decoder.Decode(&rules); err != nil {
		return fmt.Errorf("expected a JSON array of fault rules of at most %d bytes: %w", maxFaultRulesBytes, err)
	}
	for index, rule := range rules {
		if rule.Delay < 0 {
			return fmt.Errorf("delay_ns of rule %d is negative", index)
		}
	}
	n.Network.SetFaultRules(rules)
	return nil
}
