package protocol

import "github.com/nalora/nalora/protocol/codec"

// Tariff is what a payer needs to know before signing. A header commits to the one that applies to the next block.
type Tariff struct {
	Fee      uint64
	Currency Currency
}

// Code implements codec.Value.
func (t *Tariff) Code(c *codec.Codec) {
	c.Tag(tagTariff)
	c.Varint(&t.Fee)
	CodeCurrency(&t.Currency, c)
}

// TariffProof proves a shard's Tariff, which is the leaf of Header.Channels that follows those of the shards.
type TariffProof struct {
	Header CertifiedHeader
	Tariff Tariff
	Proof  Proof
}

// Code implements codec.Value.
func (p *TariffProof) Code(c *codec.Codec) {
	p.Header.Code(c)
	p.Tariff.Code(c)
	p.Proof.Code(c)
}

// VerifyInclusion checks Tariff against Header, which the caller must have verified.
func (p *TariffProof) VerifyInclusion(shardCount int) error {
	return p.Header.Header.Channels.VerifyLeaf(uint64(shardCount), HashValue(&p.Tariff), p.Proof)
}
