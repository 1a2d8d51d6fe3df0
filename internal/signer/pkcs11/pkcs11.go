//go:build cgo

// Package pkcs11 keeps logs' keys in an HSM. It needs cgo, so only cmd/keyferry-pkcs11 may import it.
package pkcs11

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"

	p11 "github.com/miekg/pkcs11"

	"keyferry.example/keyferry/internal/signer"
)

// Options say how to reach the HSM.
type Options struct {
	Module string // the path of its PKCS#11 library
	// Signing and Wrapping hold the two kinds of key, and may be the same. A token has one PIN for all its
	// keys, so only a separate one lets a replica's machine unwrap and not sign.
	Signing, Wrapping Token
}

// Token is one token of the HSM, or none if its label is empty.
type Token struct{ Label, PINFile string }

// The mechanisms of PKCS#11 3.0 that the library has no names for.
const ckmEdwardsKeyPairGen, ckmEdDSA = 0x1055, 0x1057

const nonceSize, tagBits = 12, 128

var curves = map[signer.Curve]struct {
	oid            asn1.ObjectIdentifier
	generate, sign uint
	publicSize     int
}{
	signer.Ed25519: {asn1.ObjectIdentifier{1, 3, 101, 112}, ckmEdwardsKeyPairGen, ckmEdDSA, 32},
	signer.P256:    {asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7}, p11.CKM_EC_KEY_PAIR_GEN, p11.CKM_ECDSA, 65},
}

func mechanism(kind uint, parameters any) []*p11.Mechanism {
	return []*p11.Mechanism{p11.NewMechanism(kind, parameters)}
}

// secretKey describes a key that stays in its token, and has only some uses.
func secretKey(label string, uses ...uint) []*p11.Attribute {
	template := []*p11.Attribute{
		p11.NewAttribute(p11.CKA_LABEL, label), p11.NewAttribute(p11.CKA_TOKEN, true), p11.NewAttribute(p11.CKA_PRIVATE, true),
		p11.NewAttribute(p11.CKA_SENSITIVE, true), p11.NewAttribute(p11.CKA_EXTRACTABLE, false),
		p11.NewAttribute(p11.CKA_UNWRAP, false), p11.NewAttribute(p11.CKA_DERIVE, false),
	}
	for _, use := range uses {
		template = append(template, p11.NewAttribute(use, true))
	}
	return template
}

// Create implements signer.Service.
func (h *HSM) Create(ctx context.Context, name string, curve signer.Curve) ([]byte, error) {
	_, err := h.use(ctx, h.options.Wrapping, func(s p11.SessionHandle) ([]byte, error) {
		template := append(secretKey(signer.WrappingKey(name), p11.CKA_ENCRYPT, p11.CKA_DECRYPT),
			p11.NewAttribute(p11.CKA_VALUE_LEN, 32), p11.NewAttribute(p11.CKA_WRAP, false))
		_, err := h.module.GenerateKey(s, mechanism(p11.CKM_AES_KEY_GEN, nil), template)
		return nil, err
	})
	if err != nil {
		return nil, err
	}
	return h.use(ctx, h.options.Signing, func(s p11.SessionHandle) ([]byte, error) { return h.generatePair(s, name, curve) })
}

func (h *HSM) generatePair(s p11.SessionHandle, name string, curve signer.Curve) (point []byte, _ error) {
	c := curves[curve]
	oid, err := asn1.Marshal(c.oid)
	if err != nil {
		return nil, err
	}
	public, _, err := h.module.GenerateKeyPair(s, mechanism(c.generate, nil), []*p11.Attribute{
		p11.NewAttribute(p11.CKA_LABEL, name), p11.NewAttribute(p11.CKA_TOKEN, true), p11.NewAttribute(p11.CKA_VERIFY, true), p11.NewAttribute(p11.CKA_EC_PARAMS, oid),
	}, secretKey(name, p11.CKA_SIGN))
	if err != nil {
		return nil, err
	}
	attributes, err := h.module.GetAttributeValue(s, public, []*p11.Attribute{p11.NewAttribute(p11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, err
	}
	if point = attributes[0].Value; len(point) != c.publicSize { // version 3.1 has an Edwards point bare, and earlier ones in DER
		_, err = asn1.Unmarshal(attributes[0].Value, &point)
	}
	return point, err
}

// Sign implements signer.Service.
func (h *HSM) Sign(ctx context.Context, name string, curve signer.Curve, message []byte) ([]byte, error) {
	if curve == signer.P256 {
		digest := sha256.Sum256(message)
		message = digest[:]
	}
	return h.withKey(ctx, h.options.Signing, p11.CKO_PRIVATE_KEY, name, func(s p11.SessionHandle, key p11.ObjectHandle) ([]byte, error) {
		if err := h.module.SignInit(s, mechanism(curves[curve].sign, nil), key); err != nil {
			return nil, err
		}
		return h.module.Sign(s, message)
	})
}

// Wrap implements signer.Service. The result is a nonce, and then the secret under AES-GCM.
func (h *HSM) Wrap(ctx context.Context, name string, secret []byte) ([]byte, error) {
	nonce := make([]byte, nonceSize)
	rand.Read(nonce)
	return h.withKey(ctx, h.options.Wrapping, p11.CKO_SECRET_KEY, signer.WrappingKey(name), func(s p11.SessionHandle, key p11.ObjectHandle) ([]byte, error) {
		gcm := p11.NewGCMParams(nonce, nil, tagBits)
		defer gcm.Free()
		if err := h.module.EncryptInit(s, mechanism(p11.CKM_AES_GCM, gcm), key); err != nil {
			return nil, err
		}
		sealed, err := h.module.Encrypt(s, secret)
		return slices.Concat(gcm.IV(), sealed), err // an HSM may choose its own nonce
	})
}

// Unwrap implements signer.Service.
func (h *HSM) Unwrap(ctx context.Context, name string, wrapped []byte) ([]byte, error) {
	if len(wrapped) <= nonceSize+tagBits/8 {
		return nil, errors.New("that is too short to be a wrapped key")
	}
	return h.withKey(ctx, h.options.Wrapping, p11.CKO_SECRET_KEY, signer.WrappingKey(name), func(s p11.SessionHandle, key p11.ObjectHandle) ([]byte, error) {
		gcm := p11.NewGCMParams(wrapped[:nonceSize], nil, tagBits)
		defer gcm.Free()
		if err := h.module.DecryptInit(s, mechanism(p11.CKM_AES_GCM, gcm), key); err != nil {
			return nil, err
		}
		return h.module.Decrypt(s, wrapped[nonceSize:])
	})
}

// withKey is use, for the one key of a class that has a label.
func (h *HSM) withKey(ctx context.Context, t Token, class uint, label string, do func(p11.SessionHandle, p11.ObjectHandle) ([]byte, error)) ([]byte, error) {
	return h.use(ctx, t, func(s p11.SessionHandle) ([]byte, error) {
		if err := h.module.FindObjectsInit(s, []*p11.Attribute{p11.NewAttribute(p11.CKA_CLASS, class), p11.NewAttribute(p11.CKA_LABEL, label)}); err != nil {
			return nil, err
		}
		keys, _, err := h.module.FindObjects(s, 2)
		if err := errors.Join(err, h.module.FindObjectsFinal(s)); err != nil {
			return nil, err
		}
		if len(keys) != 1 {
			return nil, fmt.Errorf("it has %d keys called %s", len(keys), label)
		}
		return do(s, keys[0])
	})
}
