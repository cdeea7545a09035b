// Prints what node-postgres makes of the database at a URL.

const { Client } = require("pg");
const Cursor = require("pg-cursor");

const print = (value) => console.log(JSON.stringify(value));

async function main() {
  const client = new Client({ connectionString: process.argv[2], statement_timeout: 600000 });
  await client.connect();
  const text = "SELECT * FROM voyage WHERE price < $1 AND id <> ALL ($2) AND began > $3 ORDER BY id";
  for (const name of [undefined, "kept", "kept"]) {
    const { fields, rows, rowCount } = await client.query({ name, text, values: [6.5, [2, 3], new Date(0)] });
    print([fields.map((it) => [it.name, it.dataTypeID, it.dataTypeModifier]), rows, rowCount]);
  }
  print((await client.query("TABLE berth")).rows);
  print((await client.query("SELECT $1::bytea AS bytes, $2::jsonb -> 'a' AS a", [Buffer.from([0, 255]), { a: [1] }])).rows);
  print((await client.query("SELECT 1 AS one; SELECT interval '1 day 2 hours' AS two")).map((it) => it.rows));

  const cursor = client.query(new Cursor("SELECT id FROM rough WHERE id > $1 ORDER BY id", [10]));
  print([await cursor.read(2), (await cursor.read(1000)).length]);
  await cursor.close();
  print(await client.query("SELECT 1 / $1", [0]).catch((error) => error.code));
  print((await client.query("SELECT set_config('app.user', $1, false), set_config('timezone', 'asia/tokyo', false) AS zone", ["ann"])).rows);
  print((await client.query("SELECT current_setting('app.user')")).rows);
  await client.end();
}

main();
