package protocol

import "github.com/nalora/nalora/protocol/codec"

// Every signed or hashed structure starts with its own tag, so no two kinds share an encoding.
var (
	tagAccount     = codec.Tag{Domain: "AC", Version: 1}
	tagAccountLink = codec.Tag{Domain: "AL", Version: 1}
	tagAddress     = codec.Tag{Domain: "AD", Version: 1}
	tagAllocations = codec.Tag{Domain: "GA", Version: 1}
	tagBankRecord  = codec.Tag{Domain: "BK", Version: 1}
	tagBody        = codec.Tag{Domain: "BO", Version: 1}
	tagChannel     = codec.Tag{Domain: "CH", Version: 1}
	tagDirectory   = codec.Tag{Domain: "DI", Version: 1}
	tagDocument    = codec.Tag{Domain: "SD", Version: 1}
	tagGenesis     = codec.Tag{Domain: "GE", Version: 1}
	tagHeader      = codec.Tag{Domain: "HE", Version: 1}
	tagKeyChain    = codec.Tag{Domain: "KC", Version: 1}
	tagPaymentKey  = codec.Tag{Domain: "KY", Version: 1}
	tagTariff      = codec.Tag{Domain: "TF", Version: 1}
	tagNonceGroup  = codec.Tag{Domain: "NG", Version: 1}
	tagNonceGroups = codec.Tag{Domain: "NU", Version: 1}
	tagOutboxEntry = codec.Tag{Domain: "OE", Version: 1}
	tagReady       = codec.Tag{Domain: "RY", Version: 1}
	tagReceipt     = codec.Tag{Domain: "RE", Version: 1}
	tagStall       = codec.Tag{Domain: "SL", Version: 1}
	tagTransaction = codec.Tag{Domain: "TX", Version: 1}
	tagVote        = codec.Tag{Domain: "VO", Version: 1}
)
