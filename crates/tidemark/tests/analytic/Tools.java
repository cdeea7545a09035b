import java.math.BigDecimal;
import java.net.URI;
import java.sql.*;
import java.util.*;

/** Prints what the JDBC driver makes of the database at a URL. */
public class Tools {
    public static void main(String[] arguments) throws Exception {
        URI url = new URI(arguments[0]);
        String[] login = url.getUserInfo().split(":");
        String address = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
        try (Connection connection = DriverManager.getConnection(address, login[0], login[1])) {
            print(connection.getMetaData().getSchemas());
            connection.createStatement().execute("CREATE TEMP TABLE work (id serial PRIMARY KEY)");
            connection.setAutoCommit(false);
            connection.setReadOnly(true);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            query(connection);
            describe(connection.getMetaData());
            try {
                connection.createStatement().executeQuery("SELECT nextval('fleet.ship_id_seq')");
            } catch (SQLException error) {
                System.out.println(error.getSQLState());
            }
            connection.rollback();
            System.out.println(connection.isValid(600) + " " + connection.getSchema());
        }
    }

    static void query(Connection connection) throws SQLException {
        PreparedStatement voyages = connection.prepareStatement(
                "SELECT * FROM voyage, berth WHERE price < ? AND id <> ALL (?) AND began > ? AND ports[1] <> ? ORDER BY id");
        // After five times it becomes a prepared statement, and its results binary.
        for (int round = 0; round < 7; round++) {
            voyages.setBigDecimal(1, new BigDecimal("6.5"));
            voyages.setArray(2, connection.createArrayOf("int8", new Long[] {2L, 3L}));
            voyages.setTimestamp(3, new Timestamp(0));
            voyages.setString(4, "P4");
            print(voyages.executeQuery());
        }
        Statement paged = connection.createStatement();
        paged.setFetchSize(7);
        print(paged.executeQuery("SELECT id FROM rough ORDER BY id"));
    }

    static void describe(DatabaseMetaData database) throws SQLException {
        System.out.println(database.getDatabaseMajorVersion() + "." + database.getDatabaseMinorVersion());
        print(database.getTables(null, "public", "%", null));
        print(database.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}));
        print(database.getExportedKeys(null, "fleet", "ship"));
        print(database.getColumns(null, "public", "voyage", "%"));
        print(database.getPrimaryKeys(null, "public", "voyage"));
        print(database.getImportedKeys(null, "public", "voyage"));
    }

    static void print(ResultSet rows) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        while (rows.next()) {
            List<String> values = new ArrayList<>();
            for (int at = 1; at <= columns.getColumnCount(); at++) {
                Object value = rows.getObject(at) instanceof byte[] ? Arrays.toString(rows.getBytes(at)) : rows.getObject(at);
                values.add(columns.getColumnLabel(at) + " " + columns.getColumnType(at) + " " + value);
            }
            System.out.println(values);
        }
    }
}
