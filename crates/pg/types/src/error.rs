//! Errors as a PostgreSQL client sees them.

/// A five-character error code.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SqlState(pub [u8; 5]);

impl std::fmt::Debug for SqlState {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}

impl SqlState {
    pub const SUCCESS: Self = Self(*b"00000");
    pub const CONNECTION_FAILURE: Self = Self(*b"08006");
    pub const PROTOCOL_VIOLATION: Self = Self(*b"08P01");
    pub const FEATURE_NOT_SUPPORTED: Self = Self(*b"0A000");
    pub const CARDINALITY_VIOLATION: Self = Self(*b"21000");
    pub const DATA_EXCEPTION: Self = Self(*b"22000");
    pub const STRING_TOO_LONG: Self = Self(*b"22001");
    pub const OUT_OF_RANGE: Self = Self(*b"22003");
    pub const NULL_NOT_ALLOWED: Self = Self(*b"22004");
    pub const INVALID_DATETIME_FORMAT: Self = Self(*b"22007");
    pub const DATETIME_OVERFLOW: Self = Self(*b"22008");
    pub const INVALID_ZONE_DISPLACEMENT: Self = Self(*b"22009");
    pub const SUBSTRING_ERROR: Self = Self(*b"22011");
    pub const DIVISION_BY_ZERO: Self = Self(*b"22012");
    pub const INVALID_FRAME_OFFSET: Self = Self(*b"22013");
    pub const INVALID_NTILE_ARGUMENT: Self = Self(*b"22014");
    pub const INTERVAL_FIELD_OVERFLOW: Self = Self(*b"22015");
    pub const INVALID_NTH_VALUE_ARGUMENT: Self = Self(*b"22016");
    pub const INVALID_REGULAR_EXPRESSION: Self = Self(*b"2201B");
    pub const INVALID_LOGARITHM_ARGUMENT: Self = Self(*b"2201E");
    pub const INVALID_POWER_ARGUMENT: Self = Self(*b"2201F");
    pub const INVALID_WIDTH_BUCKET_ARGUMENT: Self = Self(*b"2201G");
    pub const INVALID_LIMIT: Self = Self(*b"2201W");
    pub const INVALID_OFFSET: Self = Self(*b"2201X");
    pub const NOT_IN_REPERTOIRE: Self = Self(*b"22021");
    pub const INVALID_PARAMETER_VALUE: Self = Self(*b"22023");
    pub const INVALID_ESCAPE_SEQUENCE: Self = Self(*b"22025");
    pub const ARRAY_SUBSCRIPT_ERROR: Self = Self(*b"2202E");
    pub const INVALID_TEXT: Self = Self(*b"22P02");
    pub const INVALID_BINARY: Self = Self(*b"22P03");
    pub const UNTRANSLATABLE_CHARACTER: Self = Self(*b"22P05");
    pub const NOT_NULL_VIOLATION: Self = Self(*b"23502");
    pub const CHECK_VIOLATION: Self = Self(*b"23514");
    pub const ACTIVE_TRANSACTION: Self = Self(*b"25001");
    pub const READ_ONLY: Self = Self(*b"25006");
    pub const NO_ACTIVE_TRANSACTION: Self = Self(*b"25P01");
    pub const FAILED_TRANSACTION: Self = Self(*b"25P02");
    pub const IDLE_IN_TRANSACTION: Self = Self(*b"25P03");
    pub const UNDEFINED_STATEMENT: Self = Self(*b"26000");
    pub const INVALID_AUTHORIZATION: Self = Self(*b"28000");
    pub const INVALID_PASSWORD: Self = Self(*b"28P01");
    pub const UNDEFINED_CURSOR: Self = Self(*b"34000");
    pub const INVALID_SAVEPOINT: Self = Self(*b"3B001");
    pub const SERIALIZATION_FAILURE: Self = Self(*b"40001");
    pub const UNDEFINED_DATABASE: Self = Self(*b"3D000");
    pub const INSUFFICIENT_PRIVILEGE: Self = Self(*b"42501");
    pub const SYNTAX_ERROR: Self = Self(*b"42601");
    pub const DUPLICATE_COLUMN: Self = Self(*b"42701");
    pub const AMBIGUOUS_COLUMN: Self = Self(*b"42702");
    pub const UNDEFINED_COLUMN: Self = Self(*b"42703");
    pub const UNDEFINED_OBJECT: Self = Self(*b"42704");
    pub const DUPLICATE_ALIAS: Self = Self(*b"42712");
    pub const AMBIGUOUS_FUNCTION: Self = Self(*b"42725");
    pub const GROUPING_ERROR: Self = Self(*b"42803");
    pub const DATATYPE_MISMATCH: Self = Self(*b"42804");
    pub const WRONG_OBJECT_TYPE: Self = Self(*b"42809");
    pub const CANNOT_COERCE: Self = Self(*b"42846");
    pub const UNDEFINED_FUNCTION: Self = Self(*b"42883");
    pub const UNDEFINED_TABLE: Self = Self(*b"42P01");
    pub const UNDEFINED_PARAMETER: Self = Self(*b"42P02");
    pub const DUPLICATE_CURSOR: Self = Self(*b"42P03");
    pub const DUPLICATE_STATEMENT: Self = Self(*b"42P05");
    pub const AMBIGUOUS_ALIAS: Self = Self(*b"42P09");
    pub const INVALID_COLUMN_REFERENCE: Self = Self(*b"42P10");
    pub const INDETERMINATE_DATATYPE: Self = Self(*b"42P18");
    pub const INVALID_RECURSION: Self = Self(*b"42P19");
    pub const WINDOWING_ERROR: Self = Self(*b"42P20");
    pub const COLLATION_MISMATCH: Self = Self(*b"42P21");
    pub const INSUFFICIENT_RESOURCES: Self = Self(*b"53000");
    pub const DISK_FULL: Self = Self(*b"53100");
    pub const OUT_OF_MEMORY: Self = Self(*b"53200");
    pub const TOO_MANY_CONNECTIONS: Self = Self(*b"53300");
    pub const PROGRAM_LIMIT_EXCEEDED: Self = Self(*b"54000");
    pub const STATEMENT_TOO_COMPLEX: Self = Self(*b"54001");
    pub const TOO_MANY_COLUMNS: Self = Self(*b"54011");
    pub const NOT_IN_PREREQUISITE_STATE: Self = Self(*b"55000");
    pub const CANNOT_CHANGE_PARAMETER: Self = Self(*b"55P02");
    pub const QUERY_CANCELED: Self = Self(*b"57014");
    pub const ADMIN_SHUTDOWN: Self = Self(*b"57P01");
    pub const CANNOT_CONNECT_NOW: Self = Self(*b"57P03");
    pub const IO_ERROR: Self = Self(*b"58030");
    pub const SNAPSHOT_TOO_OLD: Self = Self(*b"72000");
    pub const INTERNAL_ERROR: Self = Self(*b"XX000");
    pub const DATA_CORRUPTED: Self = Self(*b"XX001");

    pub fn parse(code: &str) -> SqlState {
        code.as_bytes().try_into().map_or(Self::INTERNAL_ERROR, Self)
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or_default()
    }

    /// An error with this code.
    #[cold]
    pub fn error(self, message: impl Into<String>) -> Error {
        Error { code: self, message: message.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: SqlState,
    pub message: String,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// Refuses something that PostgreSQL would answer.
    pub fn unsupported(construct: impl std::fmt::Display) -> Error {
        SqlState::FEATURE_NOT_SUPPORTED
            .error(format!("{construct} is not supported on the analytic endpoint"))
    }

    pub fn internal(message: impl std::fmt::Display) -> Error {
        SqlState::INTERNAL_ERROR.error(message.to_string())
    }

    pub fn division_by_zero() -> Error {
        SqlState::DIVISION_BY_ZERO.error("division by zero")
    }

    pub fn out_of_range(type_name: &str) -> Error {
        SqlState::OUT_OF_RANGE.error(format!("{type_name} out of range"))
    }

    pub fn datetime_out_of_range(type_name: &str) -> Error {
        SqlState::DATETIME_OVERFLOW.error(format!("{type_name} out of range"))
    }

    pub fn invalid_text(type_name: &str, text: &str) -> Error {
        SqlState::INVALID_TEXT
            .error(format!("invalid input syntax for type {type_name}: \"{text}\""))
    }
}
