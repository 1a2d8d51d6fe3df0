# Build from the repository's root: docker build -f deploy/Dockerfile -t keyferry:0.7.0 .

FROM golang:1.26-trixie AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOEXPERIMENT=simd go build -tags release -trimpath -o /keyferry ./cmd/keyferry

# This base has a shell and tar, so the same image serves as the operator's pod.
FROM debian:trixie-slim
# The public authorities are needed to fetch an identity provider's keys.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /keyferry /usr/local/bin/keyferry
USER 65532:65532
ENTRYPOINT ["keyferry"]
