# Postgres and one node, to try on one machine. Postgres's password is public, so the ports are open only to loopback.
#
#   echo "JWT_SECRET=$(openssl rand -hex 32)" > .env
#   docker compose up --build --wait
#   docker compose exec levada levada watch --user 17 '{"from": "todo"}'
#
# The admin page is then at http://localhost:7701. Give it any user name, and as the password what this prints:
#
#   docker compose exec -T levada cat /var/lib/levada/admin-token
services:
  postgres:
    image: postgres:17
    command: [postgres, -c, wal_level=logical, -c, max_slot_wal_keep_size=4GB]
    environment:
      POSTGRES_DB: app
      POSTGRES_PASSWORD: example
    volumes:
      - ./schema.sql:/docker-entrypoint-initdb.d/schema.sql:ro
      - postgres:/var/lib/postgresql/data
    ports: ["127.0.0.1:5432:5432"]

  levada:
    build: ../..
    command: [serve, --admin, ":7701"]
    environment:
      LEVADA_UPSTREAM: postgres://postgres:example@postgres:5432/app
      JWT_SECRET: ${JWT_SECRET}
    volumes:
      - ./levada.json:/etc/levada/levada.json:ro
      - levada:/var/lib/levada
    ports: ["127.0.0.1:7700:7700", "127.0.0.1:7701:7701"]
    depends_on: [postgres] # a node waits by itself until Postgres answers
    healthcheck:
      test: [CMD, wget, -q, -O, /dev/null, "http://127.0.0.1:7700/ready"]
      interval: 5s
      start_period: 10m # for the first copy
    restart: unless-stopped
    stop_grace_period: 70s # longer than --drain
    ulimits:
      nofile: 65536

volumes:
  postgres:
  levada:
