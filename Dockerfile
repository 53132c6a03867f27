FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /waypoint ./cmd/waypoint

FROM scratch
COPY --from=build /waypoint /usr/local/bin/waypoint
COPY LICENSE /
USER 65532:65532
EXPOSE 7379 7380 7381
ENTRYPOINT ["/usr/local/bin/waypoint"]
CMD ["serve"]
