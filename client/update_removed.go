package client

import "context"

// Update is Own followed by Replace. It stays only until its last caller has been rewritten.
func (c *Client) Update(ctx context.Context, label, value []byte) (Answer, error) {
	current, err := c.Own(ctx, label)
	if err != nil {
		return Answer{}, err
	}
	return c.Replace(ctx, current, value)
}
