/*
 * ADQL 2.1 and Skyshard's extensions.
 *
 * A decision sees at most three tokens, and then takes the first alternative that is still viable (see BoundedPrediction).
 * So an optional part or a loop is greedy, and alternatives must be left-factored if they share a longer prefix.
 */
grammar Sql;

options { caseInsensitive = true; }

singleStatement: statement EOF;

statement
    : (EXPLAIN ANALYZE?)? query                                                              # queryStatement
    | CREATE (OR REPLACE)? definition                                                        # createStatement
    | DROP kind=(TABLE | FUNCTION | MODEL) (IF EXISTS)? name                                 # dropStatement
    | INSERT INTO name columnNames? query                                                    # insertStatement
    | GRANT SELECT ON name TO grantee (',' grantee)*                                         # grantStatement
    | REVOKE SELECT ON name FROM grantee (',' grantee)*                                      # revokeStatement
    ;

definition
    : TABLE name (WITH '(' property (',' property)* ')')? AS query                           # tableDefinition
    | FUNCTION name '(' (parameter (',' parameter)*)? ')' AS expression                      # functionDefinition
    | MODEL name FROM upload=name                                                            # modelDefinition
    ;

property: identifier '=' name;
parameter: identifier type;
grantee: PUBLIC | GROUP? identifier;

// Queries

query: keywordQuery | parenthesized queryTail;

/** A query that does not start with a parenthesis, and so cannot be mistaken for an expression or a join. */
keywordQuery: (with queryOperand | select | values) queryTail;

queryOperand: select | values | parenthesized;
queryTail: setOperation* orderBy? rowLimits?;
setOperation: operator=(UNION | INTERSECT | EXCEPT) quantifier? queryOperand;
quantifier: DISTINCT | ALL;
with: WITH RECURSIVE? withItem (',' withItem)*;
withItem: identifier columnNames? AS (NOT? MATERIALIZED)? parenthesized;
columnNames: '(' identifier (',' identifier)* ')';
values: VALUES expression (',' expression)*;
orderBy: ORDER BY sortItem (',' sortItem)*;
sortItem: expression (ASC | DESC)? (NULLS (FIRST | LAST))?;
rowLimits: limit offset? | offset (limit | fetch)? | fetch;
limit: LIMIT (skipped=rowCount ',')? (count=rowCount | ALL);
offset: OFFSET rowCount (ROW | ROWS)?;
fetch: FETCH (FIRST | NEXT) rowCount? (ROW | ROWS) ONLY;
rowCount: INTEGER_NUMBER | REAL_NUMBER;

select
    : SELECT (quantifier top? | top quantifier?)? selectItem (',' selectItem)*
      (FROM joinedTable (',' joinedTable)*)?
      (WHERE where=expression)?
      groupBy?
      (HAVING having=expression)?
      (WINDOW namedWindow (',' namedWindow)*)?
      (QUALIFY qualify=expression)?
    ;

top: TOP INTEGER_NUMBER;
selectItem: '*' | expression (alias | AS? STRING)?;
alias: AS word | identifier;
groupBy: GROUP BY quantifier? groupingElement (',' groupingElement)*;

groupingElement
    : GROUPING SETS '(' groupingElement (',' groupingElement)* ')'
    | (ROLLUP | CUBE) '(' expression (',' expression)* ')'
    | '(' ')'
    | expression
    ;

// Tables

/** A condition belongs to the last join that still needs one, as in: a JOIN b JOIN c ON x ON y. */
joinedTable: table (join | joinCondition)*;

join: NATURAL? (INNER | CROSS | (LEFT | RIGHT | FULL) OUTER?)? JOIN table;
joinCondition: ON expression | USING columnNames;
table: tablePrimary (sample tableAlias? | tableAlias sample?)?;
tableAlias: alias columnNames?;
sample: TABLESAMPLE (SYSTEM | BERNOULLI)? '(' percentage=expression ')' (REPEATABLE '(' seed=expression ')')?;

tablePrimary
    : LATERAL? UNNEST parenthesized (WITH ORDINALITY)?                                     # unnestTable
    | LATERAL parenthesized                                                                  # lateralTable
    | '(' (keywordQuery | joinedTable queryTail) ')'                                         # parenthesizedTable
    | name arguments?                                                                        # namedTable
    ;

// Expressions, with the operators that bind most tightly first

expression
    : value                                                                                  # valueExpression
    | expression NOT? IN parenthesized                                                       # in
    | expression NOT? BETWEEN (SYMMETRIC | ASYMMETRIC)? lower=value AND upper=value          # between
    | expression NOT? (LIKE | ILIKE) pattern=value (ESCAPE escape=value)?                    # like
    | expression (comparisonOperator | IS NOT? DISTINCT FROM) expression                     # comparison
    | expression IS NOT? test=(NULL | TRUE | FALSE | UNKNOWN) ('||' value)?                  # truthTest
    | NOT expression                                                                         # negation
    | expression operator=AND expression                                                     # connective
    | expression operator=OR expression                                                      # connective
    ;

comparisonOperator: '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=';

value
    : (INTEGER_NUMBER | REAL_NUMBER)                                                         # number
    | (STRING | PREFIXED_STRING) STRING*                                                     # string
    | (NULL | TRUE | FALSE | '?')                                                            # constant
    | (TIMESTAMP | DATE) STRING                                                              # timestamp
    | INTERVAL (STRING TIME_UNIT? | (INTEGER_NUMBER | REAL_NUMBER) TIME_UNIT | parenthesized TIME_UNIT?) # interval
    | ARRAY '[' (keywordQuery | expression (',' expression)*)? ']'                           # array
    | CASE subject=expression? whenClause+ (ELSE otherwise=expression)? END                  # case
    | CAST '(' expression AS type ARRAY? ')'                                                 # cast
    | EXTRACT '(' (word FROM | expression (FROM | ',')) expression ')'                       # extract
    | POSITION '(' value (IN | ',') expression ')'                                           # position
    | SUBSTRING '(' expression ((FROM | FOR | ',') expression)* ')'                          # substring
    | TRIM '(' (side=(BOTH | LEADING | TRAILING) expression? FROM expression | expression (FROM expression)?) ')' # trim
    | EXISTS parenthesized                                                                   # exists
    | (ANY | SOME | ALL) parenthesized                                                       # quantified
    | ROW? parenthesized                                                                     # parenthesizedValue
    | (LEFT | RIGHT) arguments                                                               # affix
    | name ('.' '*' | call)?                                                                 # reference
    | value ('[' (keywordQuery | expression) ']' | '::' type)                                # postfix
    | operator=('+' | '-') value                                                             # sign
    | value operator=('*' | '/' | '%') value                                                 # binary
    | value operator=('+' | '-') value                                                       # binary
    | value operator=('<<' | '>>') value                                                     # binary
    | value operator='||' value                                                              # binary
    | value operator='&' value                                                               # binary
    | value operator='|' value                                                               # binary
    ;

/** A subquery, an expression or a list. Only a subquery can have a tail that is not empty. */
parenthesized: '(' (keywordQuery | expression ((',' expression)+ | queryTail)) ')';

whenClause: WHEN expression (',' expression)* THEN result=expression;
type: word (PRECISION | VARYING)? ('(' INTEGER_NUMBER (',' INTEGER_NUMBER)? ')')? ('[' ']')*;
call: arguments nullTreatment? (WITHIN GROUP '(' orderBy ')')? (FILTER '(' WHERE expression ')')? (OVER (identifier | window))?;
arguments: '(' (star='*' | quantifier? (keywordQuery | argument (',' argument)* orderBy? nullTreatment?))? ')';
argument: (identifier '->')? expression;
nullTreatment: (IGNORE | RESPECT) NULLS;

// Windows

namedWindow: identifier AS window;
window: '(' identifier? (PARTITION BY expression (',' expression)*)? orderBy? frame? ')';
frame: unit=(ROWS | RANGE | GROUPS) (BETWEEN frameBound AND frameBound | frameBound) (EXCLUDE exclusion)?;
frameBound: CURRENT ROW | (UNBOUNDED | value) (PRECEDING | FOLLOWING);
exclusion: CURRENT ROW | GROUP | TIES | NO OTHERS;

// Names

name: identifier ('.' word)*;

/** After a period or AS, even a reserved word is a name. */
word: identifier | reservedWord;

identifier
    : IDENTIFIER | QUOTED_IDENTIFIER | TIME_UNIT | ANALYZE | ANY | ARRAY | ASC | BERNOULLI | BOTH | CAST | CREATE | CUBE
    | CURRENT | DATE | DESC | DROP | EXCLUDE | EXPLAIN | EXTRACT | FILTER | FIRST | FOLLOWING | FOR | FUNCTION
    | GRANT | GROUPING | GROUPS | IF | IGNORE | ILIKE | INSERT | INTERVAL | INTO | LAST | LEADING | MATERIALIZED
    | MODEL | NEXT | NO | NULLS | OFFSET | ONLY | ORDINALITY | OTHERS | PARTITION | POSITION | PRECEDING | PRECISION
    | PUBLIC | RANGE | REPEATABLE | REPLACE | RESPECT | REVOKE | ROLLUP | ROW | ROWS | SETS | SOME | SUBSTRING
    | SYSTEM | TABLE | TABLESAMPLE | TIES | TIMESTAMP | TO | TOP | TRAILING | TRIM | UNBOUNDED | UNKNOWN | UNNEST
    | VARYING | WINDOW | WITHIN
    ;

reservedWord
    : ALL | AND | AS | ASYMMETRIC | BETWEEN | BY | CASE | CROSS | DISTINCT | ELSE | END | ESCAPE | EXCEPT | EXISTS | FALSE
    | FETCH | FROM | FULL | GROUP | HAVING | IN | INNER | INTERSECT | IS | JOIN | LATERAL | LEFT | LIKE | LIMIT
    | NATURAL | NOT | NULL | ON | OR | ORDER | OUTER | OVER | QUALIFY | RECURSIVE | RIGHT | SELECT | SYMMETRIC
    | THEN | TRUE | UNION | USING | VALUES | WHEN | WHERE | WITH
    ;

// Words. Their token types are consecutive, from ALL to IDENTIFIER.

ALL: 'ALL'; ANALYZE: 'ANALYZE'; AND: 'AND'; ANY: 'ANY'; ARRAY: 'ARRAY'; AS: 'AS'; ASC: 'ASC'; ASYMMETRIC: 'ASYMMETRIC';
BERNOULLI: 'BERNOULLI'; BETWEEN: 'BETWEEN'; BOTH: 'BOTH'; BY: 'BY'; CASE: 'CASE'; CAST: 'CAST'; CREATE: 'CREATE';
CROSS: 'CROSS'; CUBE: 'CUBE'; CURRENT: 'CURRENT'; DATE: 'DATE'; DESC: 'DESC'; DISTINCT: 'DISTINCT'; DROP: 'DROP';
ELSE: 'ELSE'; END: 'END'; ESCAPE: 'ESCAPE'; EXCEPT: 'EXCEPT'; EXCLUDE: 'EXCLUDE'; EXISTS: 'EXISTS'; EXPLAIN: 'EXPLAIN';
EXTRACT: 'EXTRACT'; FALSE: 'FALSE'; FETCH: 'FETCH'; FILTER: 'FILTER'; FIRST: 'FIRST'; FOLLOWING: 'FOLLOWING'; FOR: 'FOR';
FROM: 'FROM'; FULL: 'FULL'; FUNCTION: 'FUNCTION'; GRANT: 'GRANT'; GROUP: 'GROUP'; GROUPING: 'GROUPING'; GROUPS: 'GROUPS';
HAVING: 'HAVING'; IF: 'IF'; IGNORE: 'IGNORE'; ILIKE: 'ILIKE'; IN: 'IN'; INNER: 'INNER'; INSERT: 'INSERT';
INTERSECT: 'INTERSECT'; INTERVAL: 'INTERVAL'; INTO: 'INTO'; IS: 'IS'; JOIN: 'JOIN'; LAST: 'LAST'; LATERAL: 'LATERAL';
LEADING: 'LEADING'; LEFT: 'LEFT'; LIKE: 'LIKE'; LIMIT: 'LIMIT'; MATERIALIZED: 'MATERIALIZED'; MODEL: 'MODEL';
NATURAL: 'NATURAL'; NEXT: 'NEXT'; NO: 'NO'; NOT: 'NOT'; NULL: 'NULL'; NULLS: 'NULLS'; OFFSET: 'OFFSET'; ON: 'ON';
ONLY: 'ONLY'; OR: 'OR'; ORDER: 'ORDER'; ORDINALITY: 'ORDINALITY'; OTHERS: 'OTHERS'; OUTER: 'OUTER'; OVER: 'OVER';
PARTITION: 'PARTITION'; POSITION: 'POSITION'; PRECEDING: 'PRECEDING'; PRECISION: 'PRECISION'; PUBLIC: 'PUBLIC';
QUALIFY: 'QUALIFY'; RANGE: 'RANGE'; RECURSIVE: 'RECURSIVE'; REPEATABLE: 'REPEATABLE'; REPLACE: 'REPLACE';
RESPECT: 'RESPECT'; REVOKE: 'REVOKE'; RIGHT: 'RIGHT'; ROLLUP: 'ROLLUP'; ROW: 'ROW'; ROWS: 'ROWS'; SELECT: 'SELECT';
SETS: 'SETS'; SOME: 'SOME'; SUBSTRING: 'SUBSTRING'; SYMMETRIC: 'SYMMETRIC'; SYSTEM: 'SYSTEM'; TABLE: 'TABLE';
TABLESAMPLE: 'TABLESAMPLE'; THEN: 'THEN'; TIES: 'TIES'; TIMESTAMP: 'TIMESTAMP'; TO: 'TO'; TOP: 'TOP'; TRAILING: 'TRAILING';
TRIM: 'TRIM'; TRUE: 'TRUE'; UNBOUNDED: 'UNBOUNDED'; UNION: 'UNION'; UNKNOWN: 'UNKNOWN'; UNNEST: 'UNNEST'; USING: 'USING';
VALUES: 'VALUES'; VARYING: 'VARYING'; WHEN: 'WHEN'; WHERE: 'WHERE'; WINDOW: 'WINDOW'; WITH: 'WITH'; WITHIN: 'WITHIN';
TIME_UNIT: ('YEAR' | 'QUARTER' | 'MONTH' | 'WEEK' | 'DAY' | 'HOUR' | 'MINUTE' | ('MILLI' | 'MICRO')? 'SECOND') 'S'?;
IDENTIFIER: LETTER (LETTER | DIGIT)*;

QUOTED_IDENTIFIER: 'U&'? '"' (~["\r\n] | '""')+ '"';
INTEGER_NUMBER: DIGIT+;
REAL_NUMBER: (DIGIT+ '.'? DIGIT* | '.' DIGIT+) ('E' [+-]? DIGIT+)?;
STRING: QUOTED_TEXT;
PREFIXED_STRING: ('N' | 'U&' | '_' [A-Z0-9] [A-Z0-9-]*) QUOTED_TEXT | 'E\'' (~['\\] | '\\' . | '\'\'')* '\'';

LEFT_PARENTHESIS: '(';
RIGHT_PARENTHESIS: ')';
LEFT_BRACKET: '[';
RIGHT_BRACKET: ']';
COMMA: ',';
PERIOD: '.';
EQUAL: '=';
PLUS: '+';
MINUS: '-';
STAR: '*';
SLASH: '/';
CONCATENATION: '||';

WHITESPACE: [ \t\r\n\f]+ -> skip;
LINE_COMMENT: '--' ~[\r\n]* -> skip;

// No parser rule has the following tokens. Tokenizer converts, drops or reports them.

HEXADECIMAL_NUMBER: '0X' [0-9A-F]+;
BINARY_STRING: 'X' QUOTED_TEXT;
BLOCK_COMMENT: '/*' .*? '*/';
SEMICOLON: ';';
UNTERMINATED_COMMENT: '/*';
UNTERMINATED_STRING: '\'';
UNTERMINATED_IDENTIFIER: '"';
DOUBLE_SLASH: '//';
CARET: '^';
INVALID_CHARACTER: .;

fragment QUOTED_TEXT: '\'' (~'\'' | '\'\'')* '\'';
fragment DIGIT: [0-9];
fragment LETTER options { caseInsensitive = false; }
    : [$A-Z_a-z\u00c0-\u00d6\u00d8-\u00f6\u00f8-\u1fff\u3040-\u318f\u3300-\u337f\u3400-\u3d2d\u4e00-\u9fff\uf900-\ufaff]
    ;
