package kt

// UnverifiedValue returns the value in a SearchResponse for the greatest version, or nil if that is cut short.
// It checks no proof, and so is only for the log's own servers.
func (c *Configuration) UnverifiedValue(response []byte) []byte {
	in := reader{rest: response}
	if readNumber[uint8](&in) == headUpdated {
		readTreeHead(&in)
		if c.Auditor != nil {
			readAuditorHead(&in)
		}
	}
	readNumber[Version](&in)
	readOpening(&in)
	return readOpaque[uint32](&in)
}
