package cli

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/lightclient"
)

// explainRevertedState adds the remedy to the error of a client whose checkpoint may be on an abandoned branch. A gateway can cause
// that error without such a branch, so the remedy depends on the union's word.
func explainRevertedState(err error) error {
	if _, isHalted := errors.AsType[*lightclient.ConflictError](err); !isHalted && !errors.Is(err, lightclient.ErrOtherBranch) {
		return err
	}
	return fmt.Errorf("%w\nA restart ceremony or a fork may have reverted a block that this wallet has verified. "+
		"If the union confirms that, "+
		"move the state directory away (--state, or ADDRESS.state beside the wallet file), and check your recent payments with "+
		"'nalora statement'. Otherwise keep that directory, and tell the union", err)
}
