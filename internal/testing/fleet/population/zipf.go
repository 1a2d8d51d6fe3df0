package population

import "math"

// Zipf draws numbers below a bound, the k-th with a weight near 1/k^skew.
// The standard library's generator cannot do the skews below 1 that real directories show.
type Zipf struct {
	bound       Account
	power, span float64
}

// NewZipf returns a distribution over at least one number. The skew is at least 0 and below 1.
func NewZipf(bound Account, skew float64) Zipf {
	power := 1 - skew
	return Zipf{bound, power, math.Pow(float64(bound)+1, power) - 1}
}

// At returns the number at a quantile, so a uniform quantile in [0, 1) gives a draw.
func (z Zipf) At(quantile float64) Account {
	return min(Account(math.Pow(1+quantile*z.span, 1/z.power))-1, z.bound-1)
}
