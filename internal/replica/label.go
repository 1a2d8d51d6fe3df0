package replica

import (
	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/serve/follow"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// loadLabel reads a label's record as of a size that v has reached. The caller must release it.
func loadLabel(v *follow.View, bits epoch.Bits, hash epoch.LabelHash, size kt.Size, record *store.Record) error {
	if !v.Held().Contains(bits.OfLabel(hash)) {
		return api.NotHeld.Refusal("") // it may have been handed over since the query was placed, which this has placed again
	}
	return v.Disk().Label(hash, size, record)
}

// sealedOr reports whether, at a size that v has reached, the log is sealed or a label's record passes a test.
func sealedOr(test func(*store.Record) bool, v *follow.View, bits epoch.Bits, hash epoch.LabelHash, size kt.Size) (bool, error) {
	var record store.Record
	if err := loadLabel(v, bits, hash, size, &record); err != nil {
		return false, err
	}
	defer record.Release()
	return test(&record) || v.SealedAt(size), v.Store.Err()
}

func checkLabel(label []byte, reserved bool) error {
	switch {
	case len(label) > api.MaxLabel:
		return api.Errorf(api.TooLarge, "a label has at most %d bytes", api.MaxLabel)
	case chain.IsReserved(label) && !reserved:
		return api.Errorf(api.Forbidden, "that label is reserved for the log's own records")
	case !chain.IsReserved(label) && reserved:
		return api.Errorf(api.Invalid, "a record needs a reserved label")
	}
	return nil
}
