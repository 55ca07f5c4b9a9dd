-- Ledgerwick, the sales, stock and invoicing system of a group of five companies, with a portal for their customers.
-- Keys are serial integers, states are text, most columns may be NULL, and rows are archived and not deleted.

CREATE SEQUENCE new_id START 1000000000;

CREATE TABLE company (id int PRIMARY KEY, name varchar NOT NULL, currency char(3) NOT NULL);

-- Employees, customers and the customers' contacts, all in one table.
CREATE TABLE partner (
  id             int PRIMARY KEY,
  company_id     int,          -- NULL if the companies share it
  parent_id      int,
  customer_id    int NOT NULL, -- the parent, or the row itself
  salesperson_id int,
  is_employee    boolean,
  active         boolean,
  full_name      varchar,
  email          varchar,
  reference      varchar,
  city           varchar,
  credit_limit   numeric,
  written_at     timestamp,
  shared         boolean NOT NULL DEFAULT false -- company_id is NULL; a rule compares this with a claim of employees
);

CREATE TABLE team_member (id int PRIMARY KEY, team_id int NOT NULL, user_id int NOT NULL, active boolean);

-- Groups widen what their members see in one company: 'all_sales' or 'accounting'.
CREATE TABLE access_group (id int PRIMARY KEY, company_id int NOT NULL, privilege varchar NOT NULL);
CREATE TABLE group_user (group_id int, user_id int, PRIMARY KEY (group_id, user_id));

CREATE TABLE category (id int PRIMARY KEY, name varchar NOT NULL, path varchar); -- the path is like '3/17/'

CREATE TABLE product (
  id          int PRIMARY KEY,
  category_id int NOT NULL,
  code        varchar,
  name        varchar NOT NULL,
  description jsonb, -- by language
  list_price  numeric,
  published   boolean,
  active      boolean,
  written_at  timestamp
);

CREATE TABLE stock (
  id         int PRIMARY KEY,
  product_id int NOT NULL,
  company_id int,
  on_hand    numeric,
  reserved   numeric NOT NULL
);

CREATE TABLE wish (partner_id int, product_id int, PRIMARY KEY (partner_id, product_id));

CREATE TABLE stage (id int PRIMARY KEY, name varchar NOT NULL, position int);

CREATE TABLE lead (
  id          int PRIMARY KEY DEFAULT nextval('new_id'),
  company_id  int,
  team_id     int,
  user_id     int,
  partner_id  int,
  stage_id    int,
  active      boolean DEFAULT true,
  priority    varchar DEFAULT '0',
  name        varchar NOT NULL,
  revenue     numeric,
  probability float8,
  written_at  timestamp DEFAULT now()
);

CREATE TABLE sale (
  id             int PRIMARY KEY DEFAULT nextval('new_id'),
  company_id     int NOT NULL,
  team_id        int,
  user_id        int,
  partner_id     int NOT NULL,
  name           varchar NOT NULL,
  state          varchar, -- draft, sent, confirmed or cancelled
  invoice_status varchar,
  ordered_at     timestamp NOT NULL DEFAULT now(),
  total          numeric,
  note           text,
  written_at     timestamp DEFAULT now(),
  properties     jsonb -- the fields that a company has added for itself
);

CREATE TABLE sale_line (
  id         int PRIMARY KEY DEFAULT nextval('new_id'),
  sale_id    int NOT NULL,
  position   int,
  product_id int,
  quantity   numeric NOT NULL,
  delivered  numeric DEFAULT 0,
  unit_price numeric NOT NULL
);

CREATE TABLE invoice (
  id            int PRIMARY KEY DEFAULT nextval('new_id'),
  company_id    int,
  sale_id       int,
  user_id       int,
  customer_id   int,
  name          varchar,
  state         varchar NOT NULL, -- draft or posted
  payment_state varchar,
  issued_on     date,
  due_on        date,
  total         numeric,
  residual      numeric,
  reminders     int DEFAULT 0,
  posted_at     timestamptz DEFAULT now()
);

-- Invoice numbers may have no gaps, so each company has a row to count them.
CREATE TABLE journal (id int PRIMARY KEY, company_id int NOT NULL, name varchar NOT NULL, next_number int NOT NULL);

-- Messages, followers and activities belong to a record of any table, named by model and record_id.
CREATE TABLE message (
  id        bigint PRIMARY KEY DEFAULT nextval('new_id'),
  model     varchar,
  record_id int,
  author_id int,
  internal  boolean DEFAULT false,
  body      text,
  sent_at   timestamp DEFAULT now()
);

CREATE TABLE follower (id int PRIMARY KEY DEFAULT nextval('new_id'), model varchar NOT NULL, record_id int, partner_id int NOT NULL);

CREATE TABLE notification (
  id         bigint PRIMARY KEY DEFAULT nextval('new_id'),
  message_id bigint NOT NULL,
  partner_id int,
  is_read    boolean DEFAULT false
);

CREATE TABLE activity (
  id        bigint PRIMARY KEY,
  model     varchar,
  record_id int,
  user_id   int NOT NULL,
  summary   varchar,
  due_on    date NOT NULL DEFAULT current_date,
  active    boolean DEFAULT true
);

-- What follows only makes data and traffic.

-- A repeatable draw from [0, 1).
CREATE FUNCTION draw(n bigint, salt int) RETURNS float8 IMMUTABLE
  RETURN (hashint8extended(n, :seed * 1000 + salt) & 9007199254740991)::float8 / 9007199254740992;

-- Text follows Zipf's law over 27,000 words. The first 55 are real and the rest are made up.
CREATE FUNCTION syllable(n int) RETURNS text IMMUTABLE
  RETURN ('{an,ber,co,da,el,fi,gar,ho,in,jo,ke,lan,mi,nor,os,pe,ra,sel,ti,um,va,wil,ya,zu,ste,tro,cha,mon,li,ré}'::text[])[1 + n % 30];
CREATE FUNCTION coined(n int) RETURNS text IMMUTABLE RETURN syllable(n) || syllable(n / 30 + n) || syllable(n / 900 + n);
CREATE FUNCTION word(rank int) RETURNS text IMMUTABLE
  RETURN coalesce(('{the,for,and,with,order,please,of,to,delivery,we,your,steel,set,price,quote,pack,invoice,new,
            kit,per,call,week,black,white,large,small,cable,valve,box,panel,filter,screw,pump,
            bracket,sensor,hose,frame,motor,switch,bearing,seal,clamp,drill,pallet,discount,
            renewal,sample,freight,adapter,gasket,hinge,nozzle,washer,coupling,Größe}'::text[])[rank], coined(rank));
CREATE FUNCTION rank_at(r float8) RETURNS int IMMUTABLE RETURN floor(exp(r * 10.2))::int;
CREATE FUNCTION prose(n bigint, salt int, words int) RETURNS text IMMUTABLE
  RETURN (SELECT string_agg(word(rank), ' ')
          FROM (SELECT rank_at(draw(n * 4096 + k, salt)) AS rank FROM generate_series(1, words) k OFFSET 0) w);
CREATE FUNCTION proper(n bigint, salt int) RETURNS text IMMUTABLE RETURN initcap(coined(floor(27000 * draw(n, salt))::int));

-- What someone types into a search box: a word that is not among the commonest, and one time in eight a misspelt one.
CREATE FUNCTION sought(n bigint) RETURNS text IMMUTABLE
  RETURN word(rank_at(0.3 + 0.7 * draw(n, 900))) || CASE WHEN draw(n, 901) < 0.125 THEN 'x' ELSE '' END;

CREATE FUNCTION staff()    RETURNS int IMMUTABLE RETURN 80 * greatest(1, 100 * :scale)::int; -- the lowest ids of partner
CREATE FUNCTION contacts() RETURNS int IMMUTABLE RETURN staff() * 40;
CREATE FUNCTION products() RETURNS int IMMUTABLE RETURN staff() * 10;
CREATE FUNCTION leads()    RETURNS int IMMUTABLE RETURN staff() * 50;
CREATE FUNCTION sales()    RETURNS int IMMUTABLE RETURN staff() * 100;

-- Of every twenty ids in a table, the five companies own 11, 4, 3, 1 and 1.
CREATE FUNCTION cuts() RETURNS int[] IMMUTABLE RETURN '{0,11,15,18,19,20}'::int[];
CREATE FUNCTION company_of(id bigint) RETURNS int IMMUTABLE RETURN width_bucket(((id - 1) % 20)::int, cuts());
CREATE FUNCTION in_company(company int, total int, r float8) RETURNS int IMMUTABLE
  RETURN 1 + 20 * floor(r * total / 20)::int + (cuts())[company] + floor(r * total * 997)::bigint % ((cuts())[company + 1] - (cuts())[company]);

-- A customer has three contacts, 20, 40 and 60 ids further on. A few customers order much.
CREATE FUNCTION customer_of(partner int) RETURNS int IMMUTABLE RETURN partner - 20 * ((partner - 1) / 20 % 4);
CREATE FUNCTION some_contact(company int, r float8) RETURNS int IMMUTABLE RETURN staff() + in_company(company, contacts(), power(r, 2));
CREATE FUNCTION salesperson(partner int) RETURNS int IMMUTABLE RETURN in_company(company_of(partner), staff(), draw(customer_of(partner), 1));
CREATE FUNCTION team_of(employee int) RETURNS int IMMUTABLE RETURN company_of(employee) * 10000 + (employee - 1) / 60;
CREATE FUNCTION buyer(sale bigint) RETURNS int IMMUTABLE RETURN some_contact(company_of(sale), draw(sale, 2));
CREATE FUNCTION prospect(lead bigint) RETURNS int IMMUTABLE RETURN some_contact(company_of(lead), sqrt(draw(lead, 3)));

CREATE FUNCTION some_product(r float8) RETURNS int IMMUTABLE RETURN 1 + floor(products() * power(r, 4));
CREATE FUNCTION price_of(product int) RETURNS numeric IMMUTABLE RETURN round(exp(1 + 6 * draw(product, 4))::numeric, 2);
CREATE FUNCTION lines_of(sale bigint) RETURNS int IMMUTABLE RETURN least(200, floor(2 / power(1 - draw(sale, 5), 0.6)) - 1);

-- Work is mostly on recent records. The seeded ones cover five years.
CREATE FUNCTION recent(total int, r float8) RETURNS int IMMUTABLE RETURN total - floor(total * 0.3 * power(r, 3));
CREATE FUNCTION dated(id bigint, total int) RETURNS timestamp IMMUTABLE
  RETURN timestamp '2021-01-01' + id::float8 / total * interval '43800 hours';
