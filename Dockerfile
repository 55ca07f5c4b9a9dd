FROM golang:1.26-alpine AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /levada ./cmd/levada

FROM alpine:3.22
RUN adduser -D -H -u 7700 levada && install -d -o levada /var/lib/levada
COPY --from=build /levada /usr/local/bin/levada
USER 7700
ENV LEVADA_DATA=/var/lib/levada LEVADA_CONFIG=/etc/levada/levada.json
VOLUME /var/lib/levada
EXPOSE 7700
ENTRYPOINT ["levada"]
CMD ["serve"]
