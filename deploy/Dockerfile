# From the repository's root: docker build -f deploy/Dockerfile --build-arg VERSION=$(git describe --always) -t IMAGE .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
ARG VERSION
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN GOARCH=$TARGETARCH scripts/image-root /image "$VERSION"

FROM scratch
COPY --from=build /image /
USER 65532:65532
EXPOSE 7400
ENTRYPOINT ["/usr/bin/tamp"]
