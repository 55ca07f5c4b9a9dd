-- Quaydesk, a help desk for many companies: 27 million rows at scale 1. See ../README.md for what makes it awkward.

CREATE TYPE status     AS ENUM ('new', 'open', 'waiting', 'solved', 'closed');
CREATE TYPE urgency    AS ENUM ('low', 'normal', 'high', 'urgent');
CREATE TYPE visibility AS ENUM ('private', 'team', 'tenant');
CREATE TYPE voice      AS ENUM ('customer', 'reply', 'note', 'whisper'); -- a whisper is for one colleague
CREATE DOMAIN amount   AS numeric(12, 2) CHECK (VALUE >= 0);

CREATE TABLE tenant (
  slug     text PRIMARY KEY,
  name     text NOT NULL,
  banner   text,
  settings jsonb NOT NULL
);

CREATE TABLE team (
  id     text PRIMARY KEY,
  tenant text NOT NULL,
  name   text NOT NULL,
  opens  time NOT NULL
);

CREATE TABLE agent (
  id        uuid PRIMARY KEY,
  tenant    text NOT NULL,
  name      text NOT NULL,
  languages text[] NOT NULL,
  away      boolean NOT NULL DEFAULT false
);

CREATE TABLE team_member (
  team_id  text,
  agent_id uuid,
  since    date NOT NULL DEFAULT current_date,
  PRIMARY KEY (team_id, agent_id)
);

CREATE TABLE customer (
  tenant    text,
  email     varchar(120),
  name      text NOT NULL,
  country   char(2),
  sentiment real,
  profile   jsonb,
  PRIMARY KEY (tenant, email)
);

CREATE TABLE ticket (
  id             uuid PRIMARY KEY,
  tenant         text NOT NULL,
  team_id        text NOT NULL,
  customer_email varchar(120) NOT NULL,
  assignee_id    uuid,
  status         status NOT NULL DEFAULT 'new',
  urgency        urgency NOT NULL DEFAULT 'normal',
  visibility     visibility NOT NULL DEFAULT 'team',
  incident       boolean NOT NULL DEFAULT false,
  breached       boolean NOT NULL DEFAULT false,
  at_stake       amount,
  created_at     timestamptz NOT NULL DEFAULT now(),
  updated_at     timestamptz NOT NULL DEFAULT now(),
  due_at         timestamptz,
  subject        text NOT NULL,
  cc             text[] NOT NULL DEFAULT '{}',
  "customFields" jsonb NOT NULL DEFAULT '{}',
  description    text NOT NULL -- one in fifty has a pasted log of 6 KB, which Postgres keeps outside the row
);

CREATE TABLE message (
  id           uuid PRIMARY KEY,
  ticket_id    uuid NOT NULL,
  author_id    uuid,
  recipient_id uuid,
  voice        voice NOT NULL,
  created_at   timestamptz NOT NULL DEFAULT now(),
  body         text NOT NULL,
  attachments  jsonb
);

CREATE TABLE ticket_tag (ticket_id uuid, tag text, PRIMARY KEY (ticket_id, tag));

-- A share lets one agent see one ticket, and a recusal hides one from them, whatever else would allow it.
CREATE TABLE share   (ticket_id uuid, agent_id uuid, can_edit boolean NOT NULL, PRIMARY KEY (ticket_id, agent_id));
CREATE TABLE recusal (ticket_id uuid, agent_id uuid, PRIMARY KEY (ticket_id, agent_id));

CREATE TABLE seen   (ticket_id uuid, agent_id uuid, at timestamptz NOT NULL, PRIMARY KEY (ticket_id, agent_id));
CREATE TABLE snooze (ticket_id uuid, agent_id uuid, at timestamptz NOT NULL, PRIMARY KEY (agent_id, ticket_id));

CREATE TABLE draft (
  agent_id  uuid,
  ticket_id uuid,
  body      text NOT NULL,
  saved_at  timestamptz NOT NULL,
  PRIMARY KEY (agent_id, ticket_id)
);

CREATE TABLE "order" (
  tenant         text,
  number         bigint,
  customer_email varchar(120) NOT NULL,
  placed         date NOT NULL,
  total          amount NOT NULL,
  refunded       amount NOT NULL DEFAULT 0,
  quantities     int[] NOT NULL,
  PRIMARY KEY (tenant, number)
);

CREATE TABLE article (
  tenant    text,
  slug      text,
  team_id   text, -- if set, only for that team
  author_id uuid NOT NULL,
  published boolean NOT NULL,
  helpful   double precision NOT NULL,
  title     text NOT NULL,
  body      text NOT NULL,
  PRIMARY KEY (tenant, slug)
);

-- The rest is for making data and traffic. Agents are numbered, and everything else hangs from an agent's number.

CREATE FUNCTION agents() RETURNS bigint IMMUTABLE RETURN greatest(100, 250000 * :scale)::bigint;

-- The same number and purpose always give the same fraction, from 0 up to but not including 1.
CREATE FUNCTION chance(n bigint, purpose int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n * 128 + purpose, :seed) >> 12 & 4503599627370495) / 2 ^ 52;

CREATE FUNCTION id_of(kind text, n bigint) RETURNS uuid IMMUTABLE RETURN md5(kind || n::text)::uuid;

-- The first quarter of all agents work for one tenant, in teams of 250. Every other tenant has four teams of 25.
CREATE FUNCTION in_giant(agent bigint) RETURNS boolean IMMUTABLE RETURN agent <= agents() / 4;
CREATE FUNCTION team_start(agent bigint) RETURNS bigint IMMUTABLE
  RETURN agent - CASE WHEN in_giant(agent) THEN (agent - 1) % 250 ELSE (agent - agents() / 4 - 1) % 25 END;
CREATE FUNCTION team_size(agent bigint) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN in_giant(agent) THEN least(250, agents() / 4 + 1 - team_start(agent))
              ELSE least(25, agents() + 1 - team_start(agent)) END;
CREATE FUNCTION tenant_of(agent bigint) RETURNS text IMMUTABLE
  RETURN CASE WHEN in_giant(agent) THEN 'leviathan' ELSE 'shop-' || ((agent - agents() / 4 - 1) / 100)::text END;
CREATE FUNCTION team_of(agent bigint) RETURNS text IMMUTABLE
  RETURN tenant_of(agent) || '/desk-' || team_start(agent)::text;
CREATE FUNCTION teammate(agent bigint, r float8) RETURNS bigint IMMUTABLE
  RETURN team_start(agent) + floor(r * team_size(agent))::bigint;

-- Someone in the tenant's next team, or the agent if there is none. One agent in five is a member there too.
CREATE FUNCTION neighbour(agent bigint) RETURNS bigint IMMUTABLE
  RETURN CASE WHEN team_start(agent) + team_size(agent) <= agents()
               AND tenant_of(team_start(agent) + team_size(agent)) = tenant_of(agent)
              THEN team_start(agent) + team_size(agent) ELSE agent END;

-- Tickets, customers, orders and articles are dealt out to agents in turn, and belong to that agent's team.
CREATE FUNCTION holder(n bigint) RETURNS bigint IMMUTABLE RETURN 1 + n % agents();
CREATE FUNCTION email(customer bigint) RETURNS text IMMUTABLE
  RETURN (ARRAY['ana', 'Bjørn', 'chen', 'd.o''neil'])[1 + customer % 4] || customer::text || '@example.com';
CREATE FUNCTION customer_of(agent bigint, r float8) RETURNS text IMMUTABLE
  RETURN email(agent - 1 + agents() * floor(6 * r * r)::bigint);

CREATE FUNCTION term(r float8) RETURNS text IMMUTABLE
  RETURN (ARRAY['order', 'my', 'not', 'please', 'Refund', 'parcel', 'late', 'charged', 'twice', 'account', 'password',
                'broken', 'URGENT', 'return', 'address', 'missing', 'Rechnung', 'voucher', 'warranty', 'cancel', 'size',
                'Überweisung', 'tracking', 'customs', 'ÉCHANGE', 'battery', 'receipt', 'возврат', 'Доставка', '50%',
                'gift_card', '配送', 'upgrade', 'courier', 'manual', '🙏'])[1 + floor(36 * r ^ 1.5)];
CREATE FUNCTION headline(n bigint) RETURNS text IMMUTABLE
  RETURN term(chance(n, 1)) || ' ' || term(chance(n, 2)) || ' ' || term(chance(n, 3)) || ' ' || term(chance(n, 4));
CREATE FUNCTION prose(n bigint, lines int) RETURNS text IMMUTABLE
  RETURN repeat(headline(n + 1) || ', ' || headline(n + 2) || E'.\n', lines) || md5(n::text);
CREATE FUNCTION pasted_log(n bigint) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(encode(sha512(int8send(n * 64 + line)), 'hex'), E'\n') FROM generate_series(1, 47) line);
CREATE FUNCTION tag(r float8) RETURNS text IMMUTABLE
  RETURN ('{billing,shipping,vip,bug,how-to,Fraud,légal,churn}'::text[])[1 + floor(8 * r * r)];
CREATE FUNCTION ago(r float8) RETURNS timestamptz STABLE RETURN to_timestamp(1767225600 - r * 3e7);

-- One of the 40 tickets that a team handled last, which are the ones on its screens.
CREATE FUNCTION busy_ticket(agent bigint) RETURNS uuid
  RETURN (SELECT id FROM ticket WHERE team_id = team_of(agent)
          ORDER BY updated_at DESC OFFSET floor(random() * 40) LIMIT 1);
