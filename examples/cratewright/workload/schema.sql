-- Cratewright, the back office of a host of online shops: about 14 million rows at scale 1.

CREATE TYPE order_status AS ENUM ('pending', 'requires_action', 'completed', 'canceled', 'archived');
CREATE TYPE payment_status AS ENUM ('awaiting', 'authorized', 'captured', 'refunded');
CREATE TYPE fulfillment_status AS ENUM ('not_fulfilled', 'packed', 'shipped', 'delivered');

CREATE TABLE currency (
  code       text PRIMARY KEY,
  rate       numeric(18, 8) NOT NULL,
  updated_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE store (
  id            text PRIMARY KEY,
  name          text NOT NULL,
  currency_code text NOT NULL,
  metadata      jsonb,
  deleted_at    timestamptz
);

CREATE TABLE "user" (
  id         text PRIMARY KEY,
  email      text NOT NULL,
  name       text NOT NULL,
  deleted_at timestamptz
);

CREATE TABLE role (
  id       text PRIMARY KEY,
  store_id text NOT NULL,
  name     text NOT NULL
);

CREATE TABLE role_permission (
  role_id    text,
  permission text,
  PRIMARY KEY (role_id, permission)
);

CREATE TABLE store_user (
  store_id   text,
  user_id    text,
  role_id    text NOT NULL,
  deleted_at timestamptz,
  PRIMARY KEY (store_id, user_id)
);

CREATE TABLE stock_location (
  id         text PRIMARY KEY,
  store_id   text NOT NULL,
  name       text NOT NULL,
  deleted_at timestamptz
);

CREATE TABLE location_user (
  location_id text,
  user_id     text,
  PRIMARY KEY (location_id, user_id)
);

CREATE TABLE product_category (
  id                 text PRIMARY KEY,
  store_id           text NOT NULL,
  parent_category_id text,
  name               text NOT NULL,
  rank               integer NOT NULL,
  deleted_at         timestamptz
);

CREATE TABLE product (
  id          text PRIMARY KEY,
  store_id    text NOT NULL,
  title       text NOT NULL,
  description text,
  status      text NOT NULL CHECK (status IN ('draft', 'proposed', 'published')),
  metadata    jsonb,
  updated_at  timestamptz NOT NULL DEFAULT now(),
  deleted_at  timestamptz
);

CREATE TABLE product_category_product (
  product_id          text,
  product_category_id text,
  PRIMARY KEY (product_id, product_category_id)
);

CREATE TABLE product_variant (
  id           text PRIMARY KEY,
  product_id   text NOT NULL,
  title        text NOT NULL,
  sku          text,
  variant_rank integer NOT NULL,
  deleted_at   timestamptz
);

CREATE TABLE price (
  variant_id    text,
  currency_code text,
  amount        numeric NOT NULL,
  updated_at    timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (variant_id, currency_code)
);

CREATE TABLE inventory_level (
  variant_id        text,
  location_id       text,
  stocked_quantity  integer NOT NULL,
  reserved_quantity integer NOT NULL DEFAULT 0,
  updated_at        timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (variant_id, location_id)
);

CREATE TABLE promotion (
  id         text PRIMARY KEY,
  store_id   text NOT NULL,
  code       text NOT NULL,
  percent    numeric(5, 2) NOT NULL,
  starts_on  date NOT NULL,
  ends_on    date,
  deleted_at timestamptz
);

CREATE TABLE customer (
  id         text PRIMARY KEY,
  store_id   text NOT NULL,
  email      text NOT NULL,
  first_name text,
  last_name  text,
  created_at timestamptz NOT NULL DEFAULT now(),
  deleted_at timestamptz
);

CREATE TABLE "order" (
  id                 text PRIMARY KEY,
  store_id           text NOT NULL,
  display_id         integer NOT NULL,
  customer_id        text NOT NULL,
  location_id        text NOT NULL,
  status             order_status NOT NULL DEFAULT 'pending',
  payment_status     payment_status NOT NULL DEFAULT 'authorized',
  fulfillment_status fulfillment_status NOT NULL DEFAULT 'not_fulfilled',
  currency_code      text NOT NULL,
  total              numeric NOT NULL,
  shipping_address   jsonb,
  ship_by            date NOT NULL,
  created_at         timestamptz NOT NULL DEFAULT now(),
  updated_at         timestamptz NOT NULL DEFAULT now(),
  deleted_at         timestamptz
);

CREATE TABLE order_line_item (
  id         text PRIMARY KEY,
  order_id   text NOT NULL,
  variant_id text,
  title      text NOT NULL,
  quantity   integer NOT NULL,
  unit_price numeric NOT NULL,
  deleted_at timestamptz
);

CREATE TABLE payment (
  id          text PRIMARY KEY,
  order_id    text NOT NULL,
  provider_id text NOT NULL,
  amount      numeric NOT NULL,
  captured_at timestamptz,
  deleted_at  timestamptz
);

CREATE TABLE fulfillment (
  id              text PRIMARY KEY,
  order_id        text NOT NULL,
  location_id     text NOT NULL,
  tracking_number text,
  shipped_at      timestamptz,
  deleted_at      timestamptz
);

CREATE TABLE daily_sales (
  store_id text,
  day      date,
  orders   integer NOT NULL,
  revenue  numeric NOT NULL,
  PRIMARY KEY (store_id, day)
);

CREATE TABLE note (
  id            uuid PRIMARY KEY,
  store_id      text NOT NULL,
  resource_type text NOT NULL, -- order or product
  resource_id   text NOT NULL,
  author_id     text NOT NULL,
  value         text NOT NULL,
  created_at    timestamptz NOT NULL DEFAULT now(),
  deleted_at    timestamptz
);

CREATE TABLE event (
  id            bigint PRIMARY KEY,
  store_id      text NOT NULL,
  resource_type text NOT NULL,
  resource_id   text NOT NULL,
  name          text NOT NULL,
  actor_id      text,
  created_at    timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE notification (
  id          text PRIMARY KEY,
  receiver_id text NOT NULL,
  template    text NOT NULL,
  data        jsonb,
  read_at     timestamptz,
  created_at  timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE view_preference (
  user_id    text,
  view       text,
  page_size  integer NOT NULL,
  updated_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (user_id, view)
);

-- What follows only makes data and traffic. Things are numbered from 0 within store s.

CREATE SEQUENCE new_id START 1000000;

CREATE FUNCTION stores() RETURNS int IMMUTABLE RETURN greatest(3, 1000 * :scale)::int;

-- A repeatable draw from [0, 1).
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;
CREATE FUNCTION draw(s int, k bigint, salt int) RETURNS float8 IMMUTABLE RETURN draw(s * 10000000000 + k, salt);

-- Store 1 is the largest. Staff, rows and traffic all follow a store's size, which is 1 on average.
CREATE FUNCTION store_at(r float8) RETURNS int IMMUTABLE RETURN 1 + floor(stores() * r * r);
CREATE FUNCTION size_of(s int) RETURNS float8 IMMUTABLE RETURN sqrt(stores()::float8) * (sqrt(s::float8) - sqrt((s - 1)::float8));
CREATE FUNCTION staff(s int)     RETURNS int IMMUTABLE RETURN ceil(24 * size_of(s));
CREATE FUNCTION products(s int)  RETURNS int IMMUTABLE RETURN ceil(200 * size_of(s));
CREATE FUNCTION customers(s int) RETURNS int IMMUTABLE RETURN ceil(800 * size_of(s));
CREATE FUNCTION orders(s int)    RETURNS int IMMUTABLE RETURN ceil(1600 * size_of(s));

-- An id like a ULID with a prefix: it sorts by age, and ends in noise.
CREATE FUNCTION key(prefix text, s int, k bigint) RETURNS text IMMUTABLE
  RETURN prefix || '_01' || upper(lpad(to_hex(k), 8, '0') || left(md5(prefix || s::text || '.' || k::text), 16));
CREATE FUNCTION store_key(s int) RETURNS text IMMUTABLE RETURN key('store', s, 0);

-- Roles are 0 admin, 1 support, 2 warehouse and 3 merchandiser.
CREATE FUNCTION role_of(k int) RETURNS int IMMUTABLE RETURN ('{0,1,2,3,1,2,1,3,2,1}'::int[])[1 + k % 10];

-- A product has three variants. An order has one to four lines, mostly of best sellers.
CREATE FUNCTION skewed(n int, r float8) RETURNS int IMMUTABLE RETURN floor(n * r * r * r);
CREATE FUNCTION lines(s int, o bigint) RETURNS int IMMUTABLE RETURN 1 + floor(4 * draw(s, o, 1) * draw(s, o, 1));
CREATE FUNCTION variant_in(s int, o bigint, line int) RETURNS int IMMUTABLE RETURN skewed(3 * products(s), draw(s, o * 4 + line, 2));
CREATE FUNCTION price_of(s int, variant int) RETURNS numeric IMMUTABLE RETURN floor(5 + 150 * power(draw(s, variant / 3, 3), 3))::int + 0.95;
CREATE FUNCTION total_of(s int, o bigint) RETURNS numeric IMMUTABLE
  RETURN (SELECT sum(price_of(s, variant_in(s, o, line))) FROM generate_series(0, lines(s, o) - 1) line);
CREATE FUNCTION buyer_of(s int, o bigint) RETURNS int IMMUTABLE RETURN floor(customers(s) * power(draw(s, o, 4), 1.5));
CREATE FUNCTION address_of(s int, c int) RETURNS jsonb STABLE
  RETURN jsonb_build_object('address_1', 1 + c % 180 || ' Market Street', 'postal_code', 10000 + c * 37 % 89999, 'country_code', 'de');

-- Seeded orders are spread over 2024 and 2025. The latest 4% are still open.
CREATE FUNCTION past(r float8) RETURNS timestamptz IMMUTABLE RETURN to_timestamp(1767225600 - floor(r * 730 * 86400));
CREATE FUNCTION placed(s int, o bigint) RETURNS timestamptz IMMUTABLE RETURN past((orders(s) - o)::float8 / orders(s));
CREATE FUNCTION is_open(s int, o bigint) RETURNS boolean IMMUTABLE RETURN o >= orders(s) * 0.96;
CREATE FUNCTION is_paid(s int, o bigint) RETURNS boolean IMMUTABLE RETURN NOT is_open(s, o) OR draw(s, o, 5) < 0.6;
CREATE FUNCTION recent_order(s int, r float8) RETURNS bigint IMMUTABLE RETURN orders(s) - 1 - skewed(orders(s) / 4, r);

CREATE FUNCTION word(r float8) RETURNS text IMMUTABLE
  RETURN ('{cotton,shirt,classic,organic,blue,black,mug,linen,wool,socks,leather,candle,ceramic,tote,oak,lamp,merino,scarf,
            notebook,bottle,denim,jacket,espresso,blanket,poster,bamboo,apron,sandal,copper,kettle,crème,Größe}'::text[])[1 + floor(32 * r * r)];
CREATE FUNCTION prose(s int, k bigint, salt int, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(word(draw(s, k * 64 + j, salt)), ' ') FROM generate_series(1, words) j);
CREATE FUNCTION syllable(n int) RETURNS text IMMUTABLE
  RETURN ('{an,ber,cas,do,el,fin,gar,hol,is,jo,kel,lin,mar,nor,os,pet,ri,son,tan,vé}'::text[])[1 + n % 20];
CREATE FUNCTION name_of(r float8) RETURNS text IMMUTABLE
  RETURN initcap(syllable((20 * r)::int) || syllable((400 * r)::int) || syllable((8000 * r)::int));
